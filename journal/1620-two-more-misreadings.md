# Two more misreadings of an operator's files

> Bug, [store](areas/store.md).

[A second look](1615-a-second-look-at-the-fixes.md) left two wrong results. Each now has a test that failed first.

**`data_dir = x#note`, and two settings on one line,** became part of the value, so a node could start on a new, empty folder.

| Option | Why not, or why |
|---|---|
| Cut the value at `#` | A node that has run on a folder with `#` in its name would lose it |
| Refuse `#` in every value | Generated secrets often have one, so working files would stop for no gain. A misread secret fails at its first use |
| **Refuse it in all but secrets** | Chosen. A backslash says that it is meant |

A second setting is recognised by its name, after a space, a comma or a semicolon. `name:7401` among seeds is a host, so a colon counts only before a space.

**`certs --revoke` missed an old certificate** if `issued.txt` had been emptied and `nodes/` too, since an empty list is also a new authority's. The list now ends with a line that says
`end`, and one without it counts as lost. A signature would tell no more, and would stop an operator from adding a number by hand. An old copy of the whole folder still cannot be told from the present one.
