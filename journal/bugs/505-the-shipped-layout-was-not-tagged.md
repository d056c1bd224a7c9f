# 505. In the shipped layout, a backup that heeds tags took the share

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** With the paths of `deploy/node.toml`, `tar --exclude-caches` took the key file and the twin of the secrets.

**Cause.** [Bug 368's fix](368-nothing-marked-secrets-against-backup.md) took the node's own data folder for another's file, and left the key's folder untagged.

**Fix.** The data folder no longer counts. A folder that also holds a config or an archive stays untagged, since a tag would silently drop those from the backup.

**Cost.** None.

**Tests.** `TestAKeyFolderIsTaggedThoughItHoldsTheDataFolder`.
