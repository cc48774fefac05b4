# JSON with a byte order mark was refused

> Bug, [clients](areas/clients.md).

**Found by** an outside test of the manual. A file that Notepad or PowerShell had saved got "Unexpected character", as a body and as a command's arguments.

**Cause.** The bytes were decoded before the parser saw them, and it passes over the mark only in bytes.

**Fix.** The one place that decodes a body drops it, and so does the converter of the commands' JSON.

Afterwards, 370 other ways to save arguments, keys, triggers, presets, policies, CORS and lifecycle rules, a node's settings and its secrets were tried. Each gave the clean result, kept its own text, or was refused.

**Tests.** `JsonTest.aByteOrderMarkIsNoPartOfABody` and `JsonArgumentTest`. **Cost.** None.
