// Saves private trades on a sealed ledger, and reads them back. Start with Member,
// or in Node with openProfile of "@tidewater/sealed/node".

export { decodeEnergy, encodeEnergy, energyValue, type EnergyTrade, openEnergy } from "./energy.js";
export type { Proposal } from "./deals.js";
export { type Offer, parseOffer } from "./offer.js";
export type { Terms } from "./terms.js";
export { judge, type Verdict } from "./verdict.js";
export type { Office } from "./offices.js";
export type { Loss } from "./frames.js";
export type { Adjusted, Item } from "./progress.js";
export type { News, Offered, Watch, WatchOptions } from "./watch.js";
export type { CallOptions } from "./failover.js";
export type { Route } from "./gateway.js";
export type { Listing } from "./genesis.js";
export type { Roster } from "./roster.js";
export type { RosterRef } from "./rosterfile.js";
export type { Road } from "./ladder.js";
export { Member, verifyReceipt } from "./member.js";
export type { Options } from "./options.js";
export { FinalError, PendingError, UnboundError } from "./errors.js";
export { checkShare } from "./share.js";
export type { Address } from "./keys.js";
export type { Trade } from "./draft.js";
export { keyTime, newKey } from "./orderkey.js";
export type { Order, Placed } from "./orders.js";
export type { Receipt } from "./verifier.js";
export { SealedError } from "./wire.js";
