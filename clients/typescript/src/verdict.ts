// What a saved trade means for a bill, as deal.Judge says in Go (docs/spec/deals.md).

import type { Trade } from "./draft.js";
import { decodeEnergy, type EnergyTrade, isBetween } from "./energy.js";
import { verify } from "./group.js";
import { offerDigest } from "./offer.js";
import type { Roster } from "./roster.js";
import type { RosterRef } from "./rosterfile.js";
import { type Body, claimsDeal, dealId, decodeBody, otherParty, type Terms } from "./terms.js";
import { equal } from "./wire.js";

/** The name of the one member that may void or adjust deals. */
export const OFFICE = "settlement";

/** The names of a trade's author and counterparty. */
interface Parties {
  author: string;
  to: string;
}

type AboutDeal = Parties & { deal: string; terms: Terms };

/** The one judgment of a trade. It depends on that trade and its block alone, so it does not say whether another trade repeats or ends a deal. */
export type Verdict =
  /** It accepts a deal, or both parties take one back. */
  | (AboutDeal & { kind: "deal" | "cancel" })
  /** The office tells one party that a deal is void. That takes effect once the other is told too, or at once if it is alone. */
  | (AboutDeal & { kind: "void"; reason: string; alone: boolean })
  /** The office tells one party, likewise, that a deal is billed for another amount. The highest revision counts. */
  | (AboutDeal & { kind: "adjust"; reason: string; alone: boolean; revision: number; amountWh: number })
  /** A sale that only its author has signed. It is not billed. */
  | (Parties & { kind: "energy"; energy: EnergyTrade; seller: string; buyer: string })
  | (Parties & { kind: "other" })
  /** It binds nobody. It has no names if the roster refuses it. */
  | (Partial<Parties> & { kind: "refused"; refusal: string });

/** What a verdict depends on. A trade from Member.read has it all. */
export type Judged = Trade & { roster: RosterRef; receipt: { time: Date } };

/** The part of a roster that a verdict asks. */
type Cards = Pick<Roster, "ledger" | "holder" | "verdict">;

/** Judges a trade by the roster from Member.rosterFor. It throws only stale_roster, for a roster that is too old to tell. */
export function judge(saved: Judged, roster: Cards): Verdict {
  const parties = roster.verdict(saved);
  if (typeof parties === "string") return { kind: "refused", refusal: parties };
  if (!claimsDeal(saved.body)) return judgeEnergy(saved, parties);
  const body = decodeBody(saved.body);
  if (!body) return refused(parties, "bad_terms");
  const about = { ...parties, deal: dealId(roster.ledger, body.terms), terms: body.terms };
  if (body.kind === "deal" || body.kind === "cancel") return judgeAcceptance(saved, body, about);

  // Nothing is owed to a party that has left, or removing a thief would put its deals beyond the office's reach.
  const untold = (party: string) => party !== parties.to && roster.holder(party, saved.roster.number);
  const alone = !untold(body.terms.seller) && !untold(body.terms.buyer);
  if (parties.author !== OFFICE) return refused(parties, "not_office");
  if (!alone && !otherParty(body.terms, parties.to)) return refused(parties, "wrong_parties");
  const told = { ...about, reason: body.reason, alone };
  return body.kind === "void" ? { kind: "void", ...told } : { kind: "adjust", ...told, revision: body.revision, amountWh: body.amountWh };
}

const refused = ({ author, to }: Parties, refusal: string): Verdict => ({ kind: "refused", author, to, refusal });

function judgeAcceptance(saved: Judged, body: Extract<Body, { kind: "deal" | "cancel" }>, about: AboutDeal): Verdict {
  const deadline = body.kind === "cancel" ? body.cancelBy : body.terms.expires;
  if (otherParty(body.terms, about.to) !== about.author) return refused(about, "wrong_parties");
  if (saved.receipt.time >= deadline) return refused(about, "expired");
  const signed = verify(saved.to.sign, offerDigest({ kind: body.kind, deal: about.deal, deadline }), body.signature);
  return signed ? { kind: body.kind, ...about } : refused(about, "bad_signature");
}

function judgeEnergy(saved: Trade, parties: Parties): Verdict {
  let energy: EnergyTrade;
  try {
    energy = decodeEnergy(saved.body);
  } catch {
    return { kind: "other", ...parties };
  }
  if (!isBetween(energy, saved.author, saved.to.sign)) return refused(parties, "wrong_parties");
  const [seller, buyer] = equal(energy.seller, saved.author) ? [parties.author, parties.to] : [parties.to, parties.author];
  return { kind: "energy", ...parties, energy, seller, buyer };
}
