# 208. A member took 32 MiB for one part of a manifest

**Status: fixed.**

**Found by.** A model that had not written the code, with gateways that pad their answers ([all attacks](../check-of-version-2.md#lying-and-slow-sources)). No release had the fault.

**How it showed.** A true part with 2 MB of an unknown field passed as verified, and so widened its sender's window. No answer was wrong. On a link of 64 kbit/s beside two such gateways, a settlement of 46 s took over six minutes.

**Cause.** `ManifestPart` had the general limit on answers. A member has up to 16 requests open at each gateway, so by arithmetic each liar could hold 512 MiB of its memory.

**Fix.** The limit for that call is 16 KiB. The largest true part has under 11 KB. A roster's pieces had the same fault. They share a call with its head, so their limit is 2 MiB.

**Tests.** `TestAPartOfAManifestIsNoLargerThanAPiece` and `TestAPieceOfARosterIsNoLargerThanTheLargestHead`, by frames and by Connect.

**What remains.** The fix bounds memory, and not the link. By frames that settlement took 46 s again, but by Connect it still took over nine minutes, and a liar chooses the way. It can also send frames for no call, which are read and dropped.
The TypeScript client, which pulls only rosters, keeps the general limit.
