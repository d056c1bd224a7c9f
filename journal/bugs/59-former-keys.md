# 59. A member with new keys could not read its earlier trades

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of a member's own machine confirmed it there.

**How it showed.** After the authority had replaced a member's keys, a review got `unknown_member` with the old profile and `not_authorized` with the new one, and `find` left the earlier trades out. So a member could not check the trades that a thief had made in its name.

**Cause.** A client had one key, both to show gateways and to read with. Gateways refuse a retired key, and dealers serve only the key that a trade names.

**Fix.** A profile keeps the keys that `sealed member replace-key` has replaced. The client shows gateways the new key, and reads with whichever of its keys fits the trade, in Go and in TypeScript. Gateways and dealers are unchanged, and the old key alone stays shut out.

**Tests.** The transcript `replaced-key.txt` replaces a key twice on real processes. With only the new command, it, `TestAMemberReadsTheTradesOfItsFormerKeys` and `TestTypeScriptReadsWithAFormerKey` printed `not_authorized: neither a party to the trade`.

**Cost.** `find` makes one more trial of each commitment for each former key.

**Attempts to break it.** An independent review read both clients, and found no way to make a former key sign or be shown to a gateway. It ran no new attack.
