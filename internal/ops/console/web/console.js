// Draws the picture that the server gives (see picture.go), twice a second.
import { $, clock, count, day, el, fill, millis, number } from "./dom.js";
import { plot } from "./plot.js";

const conditions = {
  "ready": { tone: "good", words: "ready" },
  "slow": { tone: "warn", words: "slow" },
  "lagging": { tone: "warn", words: "catching up" },
  "keyless": { tone: "warn", words: "waiting for keys" },
  "damaged": { tone: "warn", words: "holes in its history" },
  "unproven": { tone: "warn", words: "columns unproven" },
  "joining": { tone: "plain", words: "joining" },
  "no-quorum": { tone: "warn", words: "waiting for a quorum" },
  "stale-roster": { tone: "warn", words: "lacks the roster in force" },
  "full": { tone: "bad", words: "disk nearly full" },
  "locked-out": { tone: "bad", words: "locked out" },
  "too-old": { tone: "bad", words: "too old" },
  "cut-off": { tone: "bad", words: "cut off" },
  "silent": { tone: "bad", words: "no answer" },
  "unheard": { tone: "plain", words: "being asked" },
};

const plots = [
  plot($("rate"), [
    { label: "saved", tone: "good", value: s => s.saved },
    { label: "refused or given up", tone: "warn", value: s => s.refused },
    { label: "told to retry", tone: "bad", value: s => s.shed },
  ], number, 10),
  plot($("wait"), [
    { label: "median", tone: "good", value: s => s.p50_ms || null },
    { label: "99th percentile", tone: "new", value: s => s.p99_ms || null },
  ], millis, 200),
];

let picture;
let pointed; // the seat under the pointer

function say(id, tone, text) {
  $(id).classList.remove("good", "warn", "bad", "plain");
  $(id).classList.add(tone);
  fill($(id), text);
}

const working = () => picture.seats.filter(s => s.working).length;

function verdict() {
  const { seats, quorum, gateways } = picture;
  const absent = seats.length - working(), shut = gateways.filter(g => g.condition !== "ready").length;
  if ([...seats, ...gateways].some(p => p.condition === "unheard")) return ["plain", "Asking the ledger…"];
  if (!picture.recent) return ["bad", `State unknown: no quorum confirms the latest block (${working()} dealers at work, ${quorum} needed)`];
  const apart = seats.filter(s => s.condition === "cut-off").length; // they may still get through by way of others
  if (working() + apart < quorum) return ["bad", `No quorum: ${working()} dealers at work, ${quorum} needed`];
  if (shut === gateways.length) {
    return ["bad", gateways.some(g => g.condition === "stale-roster") ? "No working gateway has the roster in force" : "No gateway takes trades"];
  }
  if (working() < quorum) return ["bad", `Saving is in doubt: ${count(apart, "dealer")} cut off, ${working()} at work, ${quorum} needed`];
  if (absent > 0) return ["warn", `Taking trades, with ${count(absent, "dealer")} out`];
  if (shut > 0) return ["warn", `Taking trades, with ${count(shut, "gateway")} out`];
  return ["good", "Taking trades"];
}

function drawHeader() {
  const p = picture;
  document.title = `${p.name} · sealed`;
  fill($("name"), p.name);
  say("verdict", ...verdict());
  const proven = `${p.recent ? "" : "last proven: "}round ${p.round} · epoch ${p.epoch} · block ${number(p.height)}`;
  fill($("where"), `${p.height ? proven : "no block is proven, so these are the nodes of genesis"} · ledger ${p.ledger.slice(0, 8)}`);
  fill($("total"), `${p.recent ? "" : "at least "}${number(p.trades)} saved in all`);
}

function drawSeats() {
  const { seats, quorum } = picture;
  $("seats").style.setProperty("--columns", Math.max(4, Math.ceil(seats.length / 4)));
  seats.forEach((seat, i) => {
    const tile = $("seats").children[i] ?? $("seats").appendChild(el("li", "", i));
    tile.className = conditions[seat.condition].tone;
    tile.ariaLabel = `Seat ${i}: ${conditions[seat.condition].words}`;
    tile.tabIndex = 0;
    tile.onpointerenter = tile.onfocus = () => { pointed = i; drawSeat(); };
    tile.onpointerleave = tile.onblur = () => { pointed = undefined; drawSeat(); };
  });
  const spare = working() - quorum;
  fill($("margin"), `${working()} of ${seats.length} at work · ${quorum} needed` + (spare < 0 ? "" : ` · ${spare} to spare`));
  fill($("legend"), ...Object.entries(conditions).flatMap(([condition, { tone, words }]) => {
    const n = seats.filter(s => s.condition === condition).length;
    return n ? [el("span", tone, `${n} ${words}`)] : [];
  }));
  drawSeat();
}

// whomToCall names the operators of the dealers that are out, those with most first.
function whomToCall() {
  const out = picture.seats.filter(s => !s.working && conditions[s.condition].tone === "bad");
  const operators = [...Map.groupBy(out, s => s.operator)].sort((a, b) => b[1].length - a[1].length);
  return out.length ? `Out, by operator: ${operators.map(([name, seats]) => `${name} (${seats.length})`).join(", ")}.` : "";
}

function drawSeat() {
  const s = picture.seats[pointed];
  if (!s) return fill($("seat"), whomToCall() || "Point at a seat to see its dealer.");
  const pace = s.accepted ? `acknowledges in ${millis(s.ack_ms)} · ${count(s.accepted, "share")} held` : "no shares yet";
  fill($("seat"), `Seat ${s.seat} · ${s.name}, run by ${s.operator} · ${conditions[s.condition].words} · ${pace}`);
}

// strip is a row with a cell for each seat. A seat takes the first tone that lists it.
function strip(label, tones, total, className = "", names = []) {
  const cells = picture.seats.map((_, i) => Object.assign(
    el("i", Object.keys(tones).find(tone => tones[tone].includes(i)) ?? ""),
    { title: names[i] ? `Seat ${i}: ${names[i]}` : `Seat ${i}` }));
  return el("div", className, el("span", "", label), el("span", "strip", ...cells), el("span", "", total));
}

const tally = (seats, needed) => el("span", "", el("b", "", seats.length), ` (${needed} needed)`);

function drawHandover() {
  const { handover: h, quorum, threshold, seats, changes } = picture;
  const running = ["drawing", "keying", "dealing", "notice"].includes(h.phase);
  const dealers = seats.map(s => s.name), dealt = h.reshared.length >= threshold;
  const step = (label, now, done, needed, names, bad = []) => strip(label, { bad, good: done },
    running ? tally(done, needed) : `${needed} needed`, now ? "now" : "", names);
  fill($("steps"),
    h.renewal ? strip("Draw", {}, "not in a renewal") : step("Draw", h.phase === "drawing", h.drawn, threshold, dealers),
    step("Winners post keys", h.phase === "keying", h.offered, quorum, h.winners),
    step("Dealers re-share", h.phase === "dealing" && !dealt, h.reshared, threshold, dealers, h.struck),
    step("Winners accept", h.phase === "dealing" && dealt, h.accepted, quorum, h.winners));

  if (running) {
    fill($("phase"), `${h.renewal ? "a renewal of keys" : `round ${h.round}`} is under way`);
    const late = h.phase === "keying" && h.offered.length >= threshold ? h.winners.filter((_, i) => !h.offered.includes(i)) : [];
    const lateWords = late.length ? ` Missing: ${late.slice(0, 8).join(", ")}${late.length > 8 ? "…" : "."}` : "";
    const struckWords = h.struck.length ? ` Caught cheating: ${h.struck.map(i => dealers[i]).join(", ")}.` : "";
    say("reason", "warn", `Waiting: ${h.waiting}.${lateWords}${struckWords}`);
  } else {
    fill($("phase"), h.due_ms ? `next draw at ${clock(h.due_ms)}` : "");
    if (h.lapse) say("reason", "bad", `The sitting committee stays, because ${h.lapse}.`);
    else say("reason", "plain", h.phase === "unknown" ? "Unknown, since too few dealers answer." : "None is under way. Trading goes on during a handover.");
  }
  fill($("changes"), ...changes.slice(0, 2).map(c => strip(
    `${clock(c.time_ms)} ${c.renewal ? "renewal" : `round ${c.round}`}`, { warn: c.keyless, new: c.new },
    [c.renewal ? "new keys" : `${c.new.length} new`, ...(c.keyless.length ? [`${c.keyless.length} absent`] : [])].join(" · "))));
}

function drawRefusals() {
  const { seats } = picture;
  const sum = field => seats.reduce((total, s) => total + s[field], 0), refused = sum("refused");
  const clean = sum("accepted") ? "Every share matched its commitment." : "No gateway tells of any share.";
  const most = seats.reduce((a, b) => b.refused > a.refused ? b : a);
  fill($("refused"), el("b", "", number(refused)), ` of ${number(refused + sum("accepted"))} checked`);
  fill($("refusals"), ...seats.map(s => {
    const bar = Object.assign(el("i", ""), { title: `Seat ${s.seat}, ${s.name}: ${number(s.refused)}` });
    bar.style.height = `${Math.ceil(100 * s.refused / Math.max(most.refused, 1))}%`;
    return bar;
  }));
  fill($("refusers"), refused ? `By seat. The most, ${number(most.refused)}, by ${most.name} in seat ${most.seat}.` : clean);
}

function ailment(n) {
  if (n.condition === "lagging" && n.behind > n.missing) return `${count(n.behind, "block")} behind`;
  if (n.condition === "lagging" && n.missing > 0) return `lacks ${count(n.missing, "column")}`;
  return conditions[n.condition].words;
}

function drawNodes() {
  const { ailing, nodes, gateways } = picture;
  fill($("keeping"), `${ailing.length} of ${nodes}`);
  const rows = ailing.toSorted((a, b) => b.dealer - a.dealer).map(n => el("tr", conditions[n.condition].tone,
    el("td", "", n.name, " ", el("span", "", n.operator)), el("td", "", `${n.dealer ? "dealer" : "standby"}, seat ${n.seat}`), el("td", "", ailment(n))));
  fill($("ailing"), ...(rows.length ? rows : [el("tr", "", el("td", "", "Every node keeps up."))]));
  fill($("gateways"), "Gateways", ...gateways.map(g => {
    const { tone, words } = conditions[g.condition];
    return el("span", tone, g.condition === "ready" ? g.name : `${g.name} ${words}`);
  }));
}

function drawLookup() {
  $("id").disabled = $("lookup").querySelector("button").disabled = !picture.can_look_up;
  $("id").placeholder = picture.can_look_up ? "Its ID: 40 hexadecimal digits" : "Start the console with a member's --profile to look up trades";
}

async function ask(path, timeoutMs) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

async function lookUp() {
  const id = $("id").value.trim();
  fill($("proof"), el("p", "note", "Asking…"));
  const r = await ask(`api/trades/${encodeURIComponent(id)}`, 15000).catch(error => ({ error: error.message }));
  if (id !== $("id").value.trim()) return;
  if (r.error) return fill($("proof"), el("p", "note bad", r.error));
  const half = (label, seats) => strip(label, { good: seats }, tally(seats, picture.quorum));
  fill($("proof"),
    el("p", "", el("b", "", "✓ Verified."), ` Saved at position ${number(r.position)}, in block ${number(r.height)} of epoch ${r.epoch}, on ${day(r.time)} at ${clock(r.time)}.`),
    el("div", "strips", half("Signed its block", r.signers), half("Hold valid shares", r.holders)),
    el("p", "note", `A proof of ${number(r.bytes)} bytes, checked on this machine against genesis.`));
}

$("lookup").onsubmit = event => {
  event.preventDefault();
  lookUp();
};

// An address that ends in #ID opens that trade's receipt.
function lookUpLinked() {
  if (location.hash.length < 2) return;
  $("id").value = location.hash.slice(1);
  lookUp();
}

for (;;) {
  const fresh = await ask("api/picture", 5000).catch(() => null);
  document.body.classList.toggle("stale", !fresh);
  if (fresh) {
    const first = !picture;
    picture = fresh;
    [drawHeader, drawSeats, drawHandover, drawRefusals, drawNodes, drawLookup, ...plots].forEach(draw => draw(picture));
    if (first) (window.onhashchange = lookUpLinked)();
  } else {
    say("verdict", "plain", "The console has stopped. This is the last that it saw.");
  }
  await new Promise(resolve => setTimeout(resolve, fresh ? 500 : 2000));
}
