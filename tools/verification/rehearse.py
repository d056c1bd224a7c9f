#!/usr/bin/env python3
"""Tries apart.py on this machine alone, with 16 dealers on the stand-ins of machine.py. Run it as root, in namespaces of its own:

  unshare --mount --net rehearse.py RUN BIN FOLDER [RATE]
"""
import contextlib, os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from apart import count_hosts, places, schedule
from machine import Machine, connect, cut
from steps import HERE, each, write_run

run, programs, folder = sys.argv[1], os.path.abspath(sys.argv[2]), os.path.abspath(sys.argv[3])
count, rate = count_hosts(run), sys.argv[4] if sys.argv[4:] else 200
machines = {m.host: m for m in (Machine(i, f"{folder}/m{i}", cores=4 if i < count - 1 else 16, threads=2) for i in range(count))}


def step(name: str, hosts: list[str]) -> None:
    command = f"python3 {HERE}/apart.py {name} --run {run} --dealers 16 --rate {rate} --hosts {','.join(machines)} --bin {programs}"
    codes = each(lambda m: m.spawn(f"{command} --host {m.host} --home {m.folder}/home --disk {m.disk}").wait(), [machines[host] for host in hosts])
    assert not any(codes), f"{name} failed: see {folder}/*/errors"


try:
    connect(list(machines.values()))
    each(Machine.mount, machines.values())
    step("prepare", list(machines))
    began, partition, pool = time.time(), contextlib.ExitStack(), ThreadPoolExecutor()
    step("begin", list(machines))
    for act in schedule(write_run(folder, run, 16, len(places(list(machines)).nodes), None, None)[1], list(machines)):
        time.sleep(max(0, began + act["at_s"] - time.time()))
        one, other = ([machines[host] for host in act.get(side, [])] for side in ("hosts", "others"))
        match act["act"]:
            case "cut_power":
                each(Machine.lose_power, one)
            case "boot":
                pool.submit(step, "boot", act["hosts"])
            case "pause" | "resume":
                each(lambda m: m.signal(signal.SIGSTOP if act["act"] == "pause" else signal.SIGCONT), one)
            case "slow_disk" | "quick_disk":
                each(lambda m: m.limit_disk(40 * (act["act"] == "slow_disk")), one)
            case "partition":
                partition.enter_context(cut((one, other), (other, one)))
            case "one_way_partition":
                partition.enter_context(cut((one, other)))
            case "heal":
                partition.close()
    step("finish", list(machines))
finally:
    each(Machine.remove, machines.values())
