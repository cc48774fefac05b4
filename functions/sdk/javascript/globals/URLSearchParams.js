import "./URL.js";
