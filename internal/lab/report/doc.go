// Package report turns the record of a run into its figures.
//
// # The figures
//
//   - saved_per_s: Saved trades over the load's length, ramps included, or over the time to the last receipt if
//     that is longer.
//   - best_window_saved_per_s: The most receipts in any 10 s.
//   - worst_window_p99_ms: The highest p99 of the trades due in any 10 s. Windows slide by a second.
//   - slowest_ms: The longest wait of any trade.
//   - late_p99_ms: How late the load began on a trade. If this is most of the wait, the load is short of CPU or at
//     its limit in flight.
//   - load_parts: Each process of the load: its host, the trades due in it, and its own late_p99_ms.
//   - late_spells: Each run of seconds in which a part's p99 of lateness was over 100 ms, worst first, with what
//     its machine did meanwhile: the percentages of its cores that were busy, stolen by the host and waiting for
//     the disk, its longest run_queue, the part's own_cores, and the longest gap between samples, which are a
//     second apart unless the process stood still. The waits count in full.
//   - machines: For each record that measured: the hardware, and the same figures for its busiest_window.
//   - longest_gap_ms: The longest that a waiting trade saw no new block, by the times in the blocks.
//   - reads, failed_reads, read_p99_ms: Of authorized reads, each with its look-up.
//   - settlement_lag_ms: The longest from a trade's receipt to its line in settlement. Settlement may outlast the
//     drain, as long as it moves.
//   - heard: Trades that their counterparty got from its inbox, verified and opened. A saved trade that is never
//     heard fails the run. Hearing may outlast the drain, as long as some office gives trades.
//   - heard_p99_ms: The highest p99, in any 10 s, of the time from when a trade was due until it was heard.
//     heard_p50_ms is the median of the whole run. Both leave out the trades of heard_apart.
//   - push_p99_ms: The p99 of the time from a trade's block, as its proposer dated it, until it was heard.
//   - heard_apart, heard_again_ms: When a fault strikes an office, the trades of its watchers that were unheard then,
//     or fell due in the next 75 s, are judged apart. The longest that one of them went unheard after the fault began
//     must be 75 s at most.
//   - outages: Watches' reports that an office has failed or is behind, by code.
//   - ended: Deals that their parties cancelled.
//   - calls_per_trade: Members' calls to gateways for each saved trade, with retries and all that hearing takes. It
//     leaves out the workload's reads, resends, cancellations, cheats and settlement, and the calls of offices.
//   - time.steps: The parts of a saved trade's wait, each with its median, p90 and p99, and its mean among the slowest
//     1% of the trades. late runs until the load began on the trade, member until its first call to a gateway, and
//     retries until its last. Without hearing, ledger is the rest. With hearing, that is divided at the time that the
//     proposer gave the block, into to_block and to_receipt, and to_heard runs from there too.
//   - time.slowest_by_part: The parts of the load that had most of the slowest 1%, with their percentage of those.
//   - time.stages: The mean time of a gateway's batches in each stage: at the median gateway, the 90th percentile and
//     the slowest, which is named. Those whose names begin with age_ are of the offices, and divide to_heard. Each
//     is the mean time from a trade's block until it was listed, read, judged or committed.
//   - time.machines: For the machines that hold the same roles, the percentage of their cores that ran programs, ran
//     the kernel, which is mostly sending and receiving, waited for a disk, were kept by the host, or were idle. These
//     are means over the load, for the median machine, the 90th percentile and the last, in the order of least idle last.
//   - cpu_us_per_trade: User and system time from /proc, summed over each role's processes, for each saved trade.
//     Reads and settlement are in it.
//   - sent_bytes_per_trade: All that each role's processes wrote to their connections, with TLS but not TCP, for
//     each saved trade.
//   - peak_open_files: The most that any process of each role had, sampled each second.
//   - wire_bytes_per_share: What gateways sent as deliveries and public parts, with framing but not TLS or TCP,
//     over saved trades times seats.
//   - kept_bytes_per_trade: How much the median node's folder grew. On a dealer that includes the round's key
//     shares and its spare columns.
//   - peak_rss_mb: The largest process of each role, sampled each second.
//   - handovers: When each took effect, the time from its closing block to the next, and the bytes of the notes of
//     its epoch.
//   - erasures: For each epoch that is over: the dealers timed and excused, and upper bounds for the slowest to
//     erase its secrets (slowest_secrets_ms), and its key shares too (slowest_ms).
//   - faults: When each began and ended, and each victim's effect: lies told, writes delayed or blocked, or bytes
//     lost. double_proposals is a part of the lies.
//   - faults[].resume_ms: From the end of a partition or a power loss to the first receipt from a block proposed
//     after it.
//   - longest_row, slowest_row: Of the rows of turns whose proposers were lying, dead or under any other fault, the
//     one with the most turns, and the one that took longest. kinds counts its turns by fault. took_ms runs from the
//     last block before it, at at_ms, to the first block of a later turn. Both are absent if there was no such turn.
//   - setbacks: Attempts at honest trades that failed and were tried again, by code. honest_refused and
//     honest_throttled are those that blamed the trade or its author, which only a lying gateway may.
//     setbacks_by_gateway says who gave each.
//   - bad_clients: Bad submissions sent, saved (answered with a receipt), refused, throttled and other, in all and
//     by kind.
//   - bytes_per_bad_trade, bytes_per_good_trade: A submission's request, deliveries and certificates, worked out
//     from the gateways' counters and the blocks. Every refusal and second certificate is charged to the cheaters,
//     those caused by liars too.
//   - seconds: For each second: trades due, receipts verified, and of those due the p50, the p99, late_p99_ms and
//     settlement_lag_ms.
package report
