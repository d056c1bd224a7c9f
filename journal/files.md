# Logs, files and what people type

A model's review used 8315baf only through its commands, and found seven kinds of fault where the product meets the machine and its operator: bugs
[184](bugs/184-a-stalled-log-kept-a-vault-share.md), [185](bugs/185-replacing-a-file-destroyed-a-link.md), [186](bugs/186-mistyped-keys.md), [187](bugs/187-setup-synced-no-folder.md),
[188](bugs/188-settings-misread-in-silence.md), [189](bugs/189-byte-order-marks.md) and [190](bugs/190-file-systems-without-links-or-locks.md).
The tests had missed them because the product wrote every file that they read. The options below were weighed by reasoning. Only the chosen ones were built, and none was timed.

## A log that is not read

| Option | Verdict |
|---|---|
| Erase first, and log afterwards | Any other line holds the same lock, and would still stop the votes. |
| Make standard error non-blocking | The flag is shared with every process that holds the pipe, and a long line may be torn. |
| Wait a little for each line, so that a crash loses none | A reader that is slow, and never stalls, would set the pace of the votes. |
| Fail `/healthz` | One collector would have all its dealers restarted together, onto the same pipe. |
| **A bounded queue that drops and counts** | Chosen. It holds at most 1 MiB, and sends nothing when all is slow. |

## Symbolic links

Refusing links is simpler than following them, but would stop set-ups that worked, such as a profile whose roster is a link. Resolving `key` once, as the config file is read,
looked like the single place to do it. It would have moved the watermark, which lies beside the key's name, so a node would have lost its watermark in the upgrade. Links are therefore followed at each replacement.
`Resolve` calls `stat` before it reads a link, so that the kernel's refusal to follow a stranger's link in a shared folder still holds.

Following the link was not enough for the roster. The new file was private to whoever ran `apply`, and a gateway under another user would have kept the old roster. So the file keeps its owner and mode.

## Typed keys

| Option | Verdict |
|---|---|
| A signed file for each key | It proves possession, but breaks every script of the guide, and a holder can withhold its signature anyway. |
| Bech32 | People could no longer compare a key by eye with genesis or a proposal, which keep hexadecimal. |
| An optional checksum | A card's `read` key, and every key that was printed before, would still pass. |
| **Hexadecimal and a required CRC-32 of use and key** | Chosen. It catches every slip within four bytes, and scripts that pass on what a command printed need no change. |

## Settings

A name in another case is still read if it stands alone, because such a file meant what it did. `~` is refused and not expanded: a node that ran with `dir = '~/data'` has its history in a folder
named `~`, and expanding the path would have started it on an empty disk. An expired certificate stops a gateway's start, when somebody is likely to be watching. It never stops a running gateway, whose other members would all move at once.

## Files saved in other ways

After the fixes, eleven kinds of input file were saved again in 278 ways: other encodings, line endings, spacings and spellings. None crashed a command or changed its result in silence.
Three refusals hid their cause, and now name it: a no-break space in TOML was reported as `Â`, an empty profile asked for another build, and a receipt whose time was respelt seemed forged.
Signed documents still take one spelling of a time or a number, as the specification demands.

## Wrong guesses

Trimming all white space from a key's line would have let one flipped bit through, since a newline is one bit from a vertical tab. Only spaces, tabs and line endings are trimmed.

Nothing was thought to depend on a repeated field in a workload. Three of that package's tests did, to override a default.
