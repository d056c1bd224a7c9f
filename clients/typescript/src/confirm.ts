// Having the sitting dealers confirm a header of an earlier epoch, whose voting keys may have leaked since (docs/spec/reading.md).

import { randomBytes } from "@noble/hashes/utils.js";
import { Secret, Text, unseal } from "./answer.js";
import type { Header } from "./committees.js";
import { G, parseKey, scalarOfHash, threshold, times } from "./group.js";
import type { Source } from "./ladder.js";
import type { Verifier } from "./verifier.js";
import { ensure, H, join, list, range, u32, u64, u8, VERSION } from "./wire.js";

/** Returns once a threshold of the latest committee have said that the header is on their ledger. One of them is honest. */
export async function confirm({ latest, ledger }: Verifier, source: Source, header: Header): Promise<void> {
  const secret = scalarOfHash(randomBytes(32));
  const key = times(secret, G);
  const place = join(u64(latest.epoch), u64(header.height), u32(0), list([]));
  const query = join(VERSION, place, key, key, u8(Secret.Confirmation), u8(Text.None), H("header", header.encoded));
  const digest = H("query", ledger, query);
  const delivery = latest.seats.map((seat) => parseKey(seat.delivery));
  const n = delivery.length;
  let open = range(n).filter((seat) => delivery[seat]);

  // Asking for more and more spares keeps liars from costing a round trip each.
  for (let spare = 0, lacking = threshold(n); lacking > 0; spare = Math.min(2 * spare + 1, n)) {
    const tooFew = `too few dealers of epoch ${latest.epoch} confirm block ${header.height} of epoch ${header.epoch}`;
    ensure(open.length >= lacking, "unavailable", tooFew);
    const answers = await source.ask(query, Math.min(lacking + spare, open.length), open);
    const answered = open.filter((seat) => answers.has(seat));
    ensure(answered.length > 0, "unavailable", tooFew);
    lacking -= answered.filter((seat) => unseal(secret, secret, delivery[seat]!, digest, seat, answers.get(seat)!)).length;
    open = open.filter((seat) => !answers.has(seat));
  }
}
