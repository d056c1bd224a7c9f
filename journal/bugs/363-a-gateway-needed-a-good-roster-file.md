# 363. A gateway did not start without a good roster file

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** A gateway that a decree had admitted lost its disk, and exited with `bad_config` beside two healthy ones. So did any gateway whose file was damaged.

**Cause.** The key was checked against the file, before the ledger was asked.

**Fix.** Such a gateway starts, is not ready, and judges its key by the registry of a recent block. A wrong key still ends it with `bad_config`. A damaged file is kept as `roster.json.damaged`, and replaced. Another ledger's roster is still refused, and so is a `roster` that names the gateway's config, key or genesis.

**Cost.** A wrong key is reported only once the ledger is within reach.

**Tests.** `TestAGatewayFindsTheRosterFromTheLedger`.
