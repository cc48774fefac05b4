/* global require */

import { loadCoreJs } from "../core-js.js";

loadCoreJs(() => {
  require("core-js/stable/dom-exception");
  require("core-js/modules/web.structured-clone");
});
