# Erasing memory

## The problem

P12 promises that an epoch's secrets leave a dealer's memory. The code zeroed what it named, and
[a search of real processes](bugs/360-erased-secrets-stayed-in-memory.md) still gave the vault key. Go copies values freely: to the heap when one
escapes, to a new stack when the old one grows or shrinks, and to a signal's frame when it preempts.

## Options

| Design | Verdict |
|---|---|
| Zero the three variables that escaped | The tester did, and its two searches passed. A wider search finds seven kinds in freed objects, one of them inside `crypto/aes`. |
| `runtime/secret` | The right tool, but it needs `GOEXPERIMENT`, so a plain `go build` would lack it. Use it once it is standard. |
| Start the process again after each erasure | Complete. But in a renewal all dealers would restart at once. |
| Secrets in a child process for each epoch | Complete, but it puts a pipe on the path of every trade. |
| Collect, then allocate until every free slot is overwritten | A freed page may by then be a stack, or the unused tail of a span. |
| **The runtime's `clobberfree`, and zeroing stacks** | Chosen. |

The others were judged by reading the runtime, and not built.

`clobberfree` cannot be set in go.mod or by `//go:debug`, so `sealed node` executes itself once more with it in the
environment. It covers every heap copy, whoever makes it, and any that a later edit adds.

No setting clears stacks. `wipe.Stack` does that around the keeper's steps, every signature, and the four handlers that open shares.
Two more settings keep the runtime from copying a stack or the registers behind its back: `gcshrinkstackoff` and `asyncpreemptoff`.

## What each half does

`TestNoSecretOutlastsAHandoverOrAnEscrow` was run once with each half taken out, on four nodes.

| Without | Found |
|---|---|
| `clobberfree` | Chain shares, vault sub-shares, pads' points, key shares and their cipher's key on 3 nodes, the key of a release on 4, and a founding key on 1 |
| Zeroing stacks | Nothing |

The guess had been that stacks would show too. Later work overwrote them in that run, which nothing guarantees, so that half stays, and
`TestAStackKeepsNothing` pins it.

## Cost

Seven dealers on three cores of a shared machine carried the peak workload at 800 trades a second for 20 s. Runs with and without wiping alternated.

| | Dealers' µs a trade | Gateways', which do not wipe | A dealer's peak MB |
|---|---|---|---|
| Without | 806, 946, 885 | 514, 586, 566 | 91, 91, 91 |
| With | 837, 861, 898 | 531, 546, 572 | 90, 89, 89 |

The cost is within that noise. It was not measured at 64 dealers. Each erasure also forces up to three collections.

## What is left

- The search cannot know a proof's nonce or a re-sharing's ephemeral secret. They lie in the same frames and objects as what it does know.
- Vector registers are zeroed only on amd64, and only on the thread where the work ends. The kernel holds the others until that thread next computes.
- A convicted dealer's sub-shares pass through the buffers of links. That dealer could publish them itself.
- Swap is the operator's to turn off, as the systemd unit does.
