// Go's client/traces_test.go plays the same stories, and has written what a member sends in each.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { RetryBudget } from "../src/budget.js";
import { DECLINED, type Gateway } from "../src/gateway.js";
import { type Lane, Race } from "../src/race.js";
import { Pace, Standing } from "../src/standing.js";
import { SealedError } from "../src/wire.js";

interface Spell {
  from_ms: number;
  takes_ms: number;
  code?: string;
  retry_after_ms?: number;
  declines?: boolean;
}

interface Story {
  name: string;
  calls: number;
  every_ms: number;
  timeout_ms: number;
  gateways: Spell[][];
}

interface Call {
  race: Race;
  number: number;
  deadline: number;
  attempts: { lane: Lane; endsAt: number; spell: Spell }[];
}

const TICK_MS = 37;
const read = (name: string) => readFileSync(new URL(`../../../../internal/net/failover/testdata/${name}`, import.meta.url), "utf8");

function play(story: Story): string {
  const budget = new RetryBudget(5000, (ms) => ms);
  const pace = new Pace(budget, "saving");
  const standings = story.gateways.map((_, k) => new Standing({ name: `${k}` } as Gateway, pace));
  let trace = `# ${story.name}\n`;

  /** Reports whether the call goes on. */
  const step = (call: Call, now: number): boolean => {
    const { race } = call;
    for (const { lane, spell } of call.attempts.filter(({ endsAt }) => endsAt <= now)) {
      if (spell.declines && lane.fallback) race.failed(lane, DECLINED, now);
      else if (spell.code) race.failed(lane, new SealedError(spell.code, "", spell.retry_after_ms), now);
      else return (race.won(lane, now), race.end(now), false);
    }
    call.attempts = call.attempts.filter(({ endsAt }) => endsAt > now);
    if (now >= call.deadline || race.verdict()) return (race.end(now), false);
    const lane = race.start(now);
    if (!lane) return true;
    const gateway = standings.indexOf(lane.standing);
    const spell = story.gateways[gateway].filter(({ from_ms }) => from_ms <= now).at(-1)!;
    call.attempts.push({ lane, endsAt: now + spell.takes_ms, spell });
    trace += `${now} ms: call ${call.number} to gateway ${gateway}${lane.fallback ? " as a fallback" : ""}, leaving ${budget.balance(now).toFixed(2)}\n`;
    return true;
  };

  let calls: Call[] = [];
  for (let now = 0, begun = 0; begun < story.calls || calls.length > 0; now += TICK_MS) {
    for (; begun < story.calls && begun * story.every_ms <= now; begun++) {
      calls.push({
        race: new Race({ refusal: "unknown_id" }, pace, standings),
        number: begun,
        deadline: now + story.timeout_ms,
        attempts: [],
      });
    }
    calls = calls.filter((call) => step(call, now));
  }
  return trace;
}

test("a member sends just what one in Go does", () => {
  const stories: Story[] = JSON.parse(read("stories.json"));
  assert.deepEqual(stories.map(play).join("").split("\n"), read("traces.txt").split(/\r?\n/));
});
