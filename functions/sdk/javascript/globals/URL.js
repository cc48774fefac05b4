/* global require */

import { loadCoreJs } from "../core-js.js";

loadCoreJs(() => require("core-js/stable/url"));
