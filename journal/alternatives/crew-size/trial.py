"""trial.py FILE 'G0 G1000,K0' [drill's options]: each variant in turn for 2 s, of which the last 1.5 count. With one, the file as it is."""
import collections as c, glob, json, os, re, subprocess, sys, tempfile, time
V = sys.argv[2].split()
text = open(sys.argv[1]).read()
rate = int(os.environ.get("RATE") or re.search(r"rate = \[\[0, (\d+)", text)[1])
if len(V) > 1:
    n = 2 * len(V) + 4
    text = re.sub(r"load_s = \d+", f"load_s = {n}", re.sub("rate = .*", f"rate = [[0, {rate}], [{n}, {rate}]]", text))
text = re.sub(r"audit_s = \d+", "audit_s = 60", text)
seen, lives = {}, {}
def look(pid):
    for kids in glob.glob(f"/proc/{pid}/task/*/children"):
        for kid in open(kids).read().split():
            nth = int([99, *re.findall(r"/k(\d+)", open(f"/proc/{kid}/cmdline").read())][-1])
            for task in glob.glob(f"/proc/{kid}/task/*"):
                try: lives[task] = nth, open(task + "/comm").read().strip(), int(open(task + "/schedstat").read().split()[0])
                except OSError: pass
    now = c.Counter()
    for nth, comm, ns in lives.values():
        for key in (nth, comm), comm, "all": now[key] += ns
    return now
with tempfile.TemporaryDirectory() as home:
    open(f"{home}/w.toml", "w").write(text)
    drill = subprocess.Popen([os.environ.get("LAB", "target/release/vatkeep-lab"), "drill", f"{home}/w.toml", "--no-twin", "--keep", f"{home}/keep", *sys.argv[3:]], env=os.environ | {"V": sys.argv[2]}, stdout=open(f"{home}/out", "w"), stderr=subprocess.STDOUT)
    while drill.poll() is None:
        time.sleep(0.5 - time.time() % 0.5)
        half = int(time.time() * 2)
        try: seen[half] = look(drill.pid)
        except (OSError, IndexError): pass
    out, ops, begun = open(f"{home}/out").read(), [], {}
    zero = int(re.search(r"zero (\d+)", out)[1])
    for event in map(json.loads, open(glob.glob(f"{home}/keep/history*")[0])):
        if it := event.get("request"): begun.setdefault(it["op"]["id"], it["op"])
        elif (it := event.get("reply")) and it["answer"] == "committed" and (op := begun.get(it["id"])):
            begun[it["id"]] = None
            ops.append((op["at"], (it["t"] - op["at"]) / 1e3, op["origin"], min(leg[0] for leg in op["legs"])))
def p(some): some = sorted(it[1] for it in some) or [0]; return f"{some[len(some) // 2]:.3g}/{some[len(some) * 99 // 100]:.3g}"
def line(name, a, b):
    own = [it for it in ops if a * 500_000 < zero + it[0] < b * 500_000 - 20_000]
    def use(key): return (seen[b][key] - seen[a][key]) / (b - a) / 5e6 if a in seen and b in seen else 0
    print(name, p(own), f"{use('all') * 1e4 / rate:.0f}us|", p(it for it in own if it[2] == 0), p(it for it in own if it[2] == 1), p(it for it in own if min(it[2:]) > 2), "|",
          *(f"{use((k, 'kernel')):.0f}" for k in (0, 1, 2, 3, 11)), "v", *(f"{use(k):.0f}" for k in ((0, "vats"), "vats", "sockets")))
print(*re.findall(r"Setup ended after (\S+)", out), *re.findall(r"(?:  bystanders|kernels|operations)  +(.*)", out), *re.findall(r"MISSED +(.*)", out))
if len(V) > 1:
    first = (zero + 2_000_000) // 2_000_000 + 1
    for slot in range(first, first + len(V)): line(V[slot % len(V)], 4 * slot + 1, 4 * slot + 4)
else:
    line(V[0], zero // 500_000 + 2, zero // 500_000 + 39)
    print(*(p(it for it in ops if it[0] // 1_000_000 == s) for s in range(20)))
    print(c.Counter(it[0] // 100_000 / 10 for it in sorted(ops, key=lambda it: -it[1])[:len(ops) // 100]).most_common(12))
