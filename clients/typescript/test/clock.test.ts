import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/clock.js";

const HOUR_MS = 3_600_000;

test("an old block can show a clock to be slow, and only a new one that it is fast", (t) => {
  const [now, clock] = [100 * HOUR_MS, new Clock()];
  t.mock.method(Date, "now", () => now);
  clock.saw(now - HOUR_MS);
  assert.equal(clock.now(), now);
  clock.saw(now + HOUR_MS);
  assert.equal(clock.now(), now + HOUR_MS);
  clock.sawNew(now - HOUR_MS, now);
  assert.equal(clock.now(), now - HOUR_MS);
  clock.sawNew(now - 500, now - 1000);
  assert.equal(clock.now(), now);
});
