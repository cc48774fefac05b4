# An unclear setting is refused, and not read in a new way

> Decision, [clients](areas/clients.md).

## How it showed

`data_dir = /x # note` started a node on a new, empty folder. Quotes or a byte order mark became part of the token. A comma in `data_dir` killed the node after it had joined, since Ratis splits its folder there.

## Options

Stripping quotes and comments would read what a newcomer means. But a released node may have been running in the folder `/x # note`, and would then start on an empty one after the upgrade. So those are refused, with the
line, and a backslash keeps the old value. Only the byte order mark, which nobody means, is passed over. A setting that is given twice is refused only if its values differ.

`Properties` still decodes each line. It cannot say which line a value came from, nor what it dropped, so `SettingLine` splits the lines and looks at them first.

The launchers read `memory` before Java starts. They missed it behind a byte order mark, on a continued line and in a file of bare carriage returns, and the node then ran with a heap for 3 GiB. Asking Java would cost a
second JVM at every start, so the shell now joins lines in the same way, and a test compares the two.
