# A bare mount point became a disk

> Bug, [store](areas/store.md).

A review of the limits found it. A mount point that lacked its disk on a first start took files, which the later mount hid.

**Cause.** A first start labelled every folder without the operator's word.

**Fix.** It does so only for a folder that is on neither the system's disk nor the data folder's. Asking for `new-disk` everywhere would have left every new installation's disks unused. A bare mount point inside a third file system is still taken for a disk.

**Shown by** `DiskSetTest`. **Cost.** A plain folder needs the file `new-disk`.
