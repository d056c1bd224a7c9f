// Running a member's call: on which gateways, and what to learn when an attempt fails.

import type { Duty, RetryBudget } from "./budget.js";
import { Failover } from "./failover.js";
import type { Gateway, Service } from "./gateway.js";
import type { GatewayList } from "./gateways.js";
import type { Proofs } from "./proofs.js";
import type { Keys } from "./keys.js";
import { showing } from "./showing.js";
import { AGAIN } from "./standing.js";
import { ensure } from "./wire.js";

/** Is told when the list of gateways may be worth bringing up to date. */
export interface GatewayWatcher {
  beforeAttempt(): void;
  /** A call has taken long. It is urgent if gateways have turned the call away, and none has pleaded overload. */
  stuck(urgent: boolean): void;
}

export class Calls {
  readonly failover: Record<Duty, Failover>;

  constructor(
    private readonly keys: Keys,
    readonly gateways: GatewayList,
    private readonly proofs: Proofs,
    readonly retries: RetryBudget,
    readonly patienceMs: number,
    private readonly watcher: GatewayWatcher,
  ) {
    const failover = (duty: Duty) => new Failover(gateways.all, retries, duty);
    this.failover = {
      saving: failover("saving"),
      listing: failover("listing"),
      reading: failover("reading"),
      proving: failover("proving"),
    };
  }

  /** Returns a gateway's service in the member's name, for work that outlasts an attempt. */
  service(gateway: Gateway, signal: AbortSignal): Service {
    return gateway.as(this.keys, signal);
  }

  /** Gives every call, also those under way, the present list of gateways. */
  relist() {
    for (const failover of Object.values(this.failover)) failover.relist(this.gateways.all);
  }

  /** Runs an attempt once some committee takes trades, and again at once if that one has left. The call may be about a trade's ID. */
  run<T>(
    duty: Duty,
    { about, ...policy }: Parameters<Failover["run"]>[0] & { about?: string },
    attempt: (service: Service, gateway: Gateway) => Promise<T>,
  ): Promise<T> {
    const unavailable = new Set<Gateway>();
    this.watcher.beforeAttempt();
    // A removed gateway still proves tips, but fails reads and trades as in an outage. So a call that is stuck asks which roster
    // is in force, if it was turned away. Silence and overload are no such sign, so slowness alone asks nothing.
    // It asks by half of its time at the latest, to leave time for other gateways.
    let [shed, turnedAway] = [false, false];
    const watch = () => {
      if (turnedAway && !shed) this.watcher.stuck(true);
      else if (turnedAway || duty !== "saving") this.watcher.stuck(false);
    };
    const stuck = setInterval(watch, Math.min(this.patienceMs, (policy.timeoutMs ?? Infinity) / 2));
    const running = this.failover[duty].run(policy, async (gateway, signal, checkTime, fallback) => {
      this.watcher.beforeAttempt();
      const began = performance.now();
      const seal = () => this.proofs.lastBlock.sealFor(about, this.proofs.verifier.latest);
      const service = showing(gateway.as(this.keys, signal, checkTime, fallback), seal, unavailable.has(gateway));
      this.proofs.verifier.committees.ensureSupported();
      if (this.proofs.verifier.latest.epoch === 0) await this.proofs.follow(service);
      const { epoch } = this.proofs.verifier.latest;
      ensure(
        epoch >= this.proofs.verifier.committees.pinnedEpoch,
        "stale_committee",
        "the gateway knows no committee as late as the pinned one",
      );
      ensure(epoch > 0, "unavailable", "the founders are still making the vault key");
      checkTime(); // a crowd of calls may have waited for the same committee
      const doubting = attempt(service, gateway).catch((err) =>
        this.proofs.verifier.committees.doubt(err) ? attempt(service, gateway) : Promise.reject(err),
      );
      return doubting.catch(async (err) => {
        if (err.code === "unavailable") unavailable.add(gateway);
        turnedAway ||= err.code === "unavailable" && performance.now() - began < this.patienceMs; // which leaves time for a split
        shed ||= err.code === "overloaded";
        // Dealers that have left do not answer, which looks to a reader like any other outage.
        if (err.code === "stale_epoch" || (duty === "reading" && ["unavailable", "unconfirmed"].includes(err.code))) {
          if (this.proofs.verifier.latest.epoch === epoch) await this.proofs.follow(service).catch(() => {}); // err says more
          if (this.proofs.verifier.latest.epoch > epoch) throw AGAIN;
        }
        if (err.code === "bad_receipt") await this.proofs.follow(service).catch(() => {}); // it may be in a newer version's form
        this.proofs.verifier.committees.ensureSupported();
        throw err;
      });
    });
    return running.finally(() => clearInterval(stuck));
  }
}
