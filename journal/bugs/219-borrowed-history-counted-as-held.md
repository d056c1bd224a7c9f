# 219. Volumes that another node had dropped counted as held

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** A node whose history had dropped volumes, and whose archive was empty, reported no missing column. A node's own error message suggests a pool mate's history, and that mate may be another operator's. The node would have passed the gates of a handover and of joining its pool, after which the true holder may be retired.

**Cause.** Only the file `owing` said that volumes were not held, and only a snapshot made that file.

**Fix.** At each start a node owes its volumes if its own mark, beside its key, is behind the base. The mark is written before a drop, so that a crash between the two does not make a node wait for its archive.

**Tests.** `TestVolumesThatAnotherNodeDroppedDoNotCountAsHeld`.
