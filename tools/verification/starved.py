#!/usr/bin/env python3
"""Plays `siege` with 600 nodes on this machine, while eight standbys together get half of the CPU that they were using.

  starved.py BIN SCALE FOLDER AFTER > REPORT

Run it as root, from the top of the checkout. BIN has sealed and sealed-lab, and FOLDER is new.
When the load ends, the eight get AFTER times what they were using, or with 0 all that they want.
"""
import json, os, random, subprocess, sys, time, urllib.request

sys.dont_write_bytecode = True
from machine import Machine, sh, write

programs, scale, folder, after = sys.argv[1:]
box = Machine(0, f"{folder}/box", cores=10, threads=2)
lab = subprocess.Popen(f"{programs}/sealed-lab run --workload workloads/siege.json --nodes 600 --scale {scale} --safety-only --json --keep --dir {folder}/c", shell=True, stderr=subprocess.PIPE, text=True)
used = lambda nodes: sum(sum(map(int, open(f"/proc/{p['pid']}/stat").read().split()[13:15])) for p in nodes) / os.sysconf("SC_CLK_TCK")


def height(p):
    try:
        return int(urllib.request.urlopen(f"http://{monitors[p['name']]}/metrics", timeout=4).read().split(b"\nsealed_node_height ")[1].split()[0])
    except OSError:
        return None


try:
    ticks = 0  # the lab reports about every 5 s, and the load lasts 120
    for line in lab.stderr:
        print(line, end="", file=sys.stderr)
        if "msg=load" not in line:
            continue
        if (ticks := ticks + 1) == 2:
            monitors = {p["name"]: p["monitor"] for p in json.load(open(f"{folder}/c/cluster.json"))["processes"]}
            standbys = [p for p in json.loads(sh(f"{programs}/sealed dev status --dir {folder}/c --json"))["processes"] if p["role"] == "standby"]
            control, *victims = random.Random(600).sample(standbys, 9)
            before = used(victims)
            time.sleep(8)
            cores = (used(victims) - before) / 8 / 2
            box.limit_cpu(cores)
            for p in victims:
                write(f"{box.cpu}/cgroup.procs", p["pid"])
            print(f"starved to {cores:.3f} cores:", *(p["name"] for p in victims), file=sys.stderr)
        elif ticks > 2:
            if ticks == 24:
                box.limit_cpu(2 * cores * float(after))
            print("heights: another standby", height(control), "and two of the starved", *map(height, victims[:2]), file=sys.stderr)
    print(open(f"{box.cpu}/cpu.stat").read(), file=sys.stderr)
finally:
    lab.wait()
    box.remove()
sys.exit(lab.returncode)
