# 220. A catalogue of other volumes was taken for the node's own

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it ([all attacks](../check-of-archives.md)). No release had the fault.

**How it showed.** A node started with the catalogue of a node that had a smaller `volume_trades`, as an operator might supply after both of its own were damaged. It then rebuilds its index from as many volumes as its base names, which end too early. It would deny the trades after those, and vote to save them again.

**Cause.** The start checked only that the catalogue was long enough.

**Fix.** Before the index is touched, the base must be the last block of its volume in the catalogue, by height and time.

**Tests.** `TestACatalogueOfOtherVolumesIsRefused`.
