# Reports from one machine

An otherwise idle virtual machine with 32 cores of an AMD EPYC, which has AVX2 and no AVX-512. `baseline` is ce65ee4 and `new` is 4da84e4.
[The journal](../../one-machine.md) discusses them.

    sealed-lab run --workload workloads/peak.json --nodes 64 --scale X --json

| Files | What |
|---|---|
| `run*` | The whole workload, in the order run. |
| `short-*` | Its phases cut to 3 and 10 s, at the rate in the name. |
| `seats-*` | As `short-new-2000`, with `--nodes N --dealers N`. |

`xeon*` are whole reports from an idle 32-core Xeon with AVX-512, in the order run, where `new` is d4d9393 and `last` is 9db3830.
The others are trimmed copies: the figures for each second and the checker's counts are left out.
