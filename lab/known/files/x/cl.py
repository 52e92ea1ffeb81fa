import sys, os, time, types, signal
sys.path.insert(0, os.environ["CHECKOUT"]+"/clients/python/src")
mode, addr, tok = sys.argv[1:4]
if mode=="uwsgi": sys.modules["uwsgi"]=types.SimpleNamespace(worker_id=int, mule_id=int)
from vatkeep import Client, Ref
c=Client(addr.split(","), timeout_s=40); L=Ref(tok)
c.read(L,"balance",1); c.call(L,"balance",1); c.call_all(L,"balance",[(i,) for i in range(1,50)])
if "fork" in mode and os.fork():
    pass
elif "eventlet" in mode:
    import eventlet; eventlet.monkey_patch()
elif "gevent" in mode:
    from gevent import monkey; monkey.patch_all()
import threading
st={"ok":0,"bad":[],"max":0}; end=time.monotonic()+60
def w(k):
    while time.monotonic()<end:
        t=time.monotonic()
        try:
            if k==1: assert [x["account"] for x in c.call_all(L,"balance",[(i,) for i in range(1,300)])]==list(range(1,300))
            else: assert (c.read if k%2==0 else c.call)(L,"balance",k)["account"]==k
            st["ok"]+=1
        except BaseException as e: st["bad"].append((k,repr(e)[:150]))
        st["max"]=max(st["max"],round(time.monotonic()-t,1)); time.sleep(.3)
ts=[threading.Thread(target=w,args=(k,)) for k in range(1,6)]
[t.start() for t in ts]; print("started",flush=True); [t.join() for t in ts]
print(mode,os.getpid(),st["ok"],st["max"],len(st["bad"]),st["bad"][:3],flush=True)
