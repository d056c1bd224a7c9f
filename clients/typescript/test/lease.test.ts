import assert from "node:assert/strict";
import { test } from "node:test";
import { Lease } from "../src/lease.js";

const at = (monotonicS: number, wallS = monotonicS) => ({ monotonicMs: 1000 * monotonicS, wallMs: 1000 * wallS });

test("a lease lasts five minutes or a round, by whichever clock has gone further", () => {
  const [long, short] = [new Lease(900), new Lease(60)];
  assert.equal(long.holds(at(0)), false);
  for (const lease of [long, short]) lease.renew(at(0));
  assert.deepEqual([long.holds(at(299)), long.holds(at(300))], [true, false]);
  assert.deepEqual([short.holds(at(59)), short.holds(at(60))], [true, false]);
  assert.equal(long.holds(at(1, 300)), false, "the machine has slept");
  assert.equal(long.holds(at(300, 1)), false, "its clock was set back");
});
