# File systems that cannot erase

**The problem.** A node erases a share by overwriting its file. On btrfs, and on ext4 with `data=journal`, a tester found the whole secrets of four dealers of four in the volume's bytes three handovers later ([803](bugs/803-erased-secrets-stayed-on-btrfs.md)).

| Option | Why not |
|---|---|
| Log a warning | The default would still leak. |
| Set `chattr +C` on btrfs | btrfs keeps files this small inside its metadata, which it always copies. It does nothing for ZFS. Not tried. |
| Encrypt the secrets under a key that is erased | That key needs a place that overwrites. A TPM has one, but most virtual machines have no TPM that can be trusted to. |
| Probe: overwrite a file, and ask whether its blocks moved | ZFS does not say where blocks are, and a journal keeps a copy although they do not move. |
| Accept only a list of known good kinds | It refuses every container's overlay and every network mount, about which nothing is known either way. |
| **Refuse the kinds that are known to keep old bytes, and name a setting** | Chosen. |

**Finding `data=journal`.** The table of mounts leaves out an option that `tune2fs` has made the volume's default, so the node also reads the driver's own list. A folder with `chattr +j` journals its files whatever the mount says.

**Trials.** A laptop often has btrfs or APFS, and the README's commands must work there. So a trial cluster adds the setting when it starts a node. It does so only if that node needs it, because d4cfc1f8 refuses unknown settings,
and a cluster on ext4 must still be able to go back. A variable in the environment would have avoided that, but a node that a user then starts by hand would have been refused.

**What was run.** On loop devices, d4cfc1f8 made a cluster of four dealers, and this build then started one node by hand, and all by `dev start`.

| File system | The node alone | `dev start` |
|---|---|---|
| ext4 with its defaults | Runs | Runs, and changes no config |
| btrfs | Refuses | Runs, with the setting |
| ext4 mounted with `data=journal` | Refuses | Runs, with the setting |
| ext4 after `tune2fs -o journal_data` | Refuses | Runs, with the setting |

The machine did not permit `chattr +j`, so that check has not been run. Nor has any of the other kinds, which are known only by their type numbers and names.
