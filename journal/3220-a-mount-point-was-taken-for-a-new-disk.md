# A mount point was taken for a new disk

`ExtraDisk` labelled any empty folder. Puts that were confirmed while a disk was not mounted went to the root disk, and the
next mount hid them.

One option was to record each path's label in the data folder. It was not built: a respelt path looks new, and older
folders have no record. Instead folders are labelled only on a data folder's first start with further disks, which its own
label has always shown, or when the operator creates `new-disk` in one. The cost is that step when a disk is added.

A mount that is missing on that very first start, as after the data folder was emptied, is still not noticed.
