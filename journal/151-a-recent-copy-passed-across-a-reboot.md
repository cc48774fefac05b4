# 151. A recent copy of a disk passed across a reboot

No vote or acknowledgement counts until a write quorum of witnesses has synced it.
