import "./AbortController.js";
