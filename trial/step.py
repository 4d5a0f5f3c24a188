import time, numpy, gridspan, sys, os, subprocess
def shot(model):
    time.sleep(0.1); return model.copy()
def stamp(t): return time.strftime('%H:%M:%S', time.gmtime(t))+('%.3f'%(t%1))[1:]
def step(submit=gridspan.submit, **more):
    t0=time.time()
    model = numpy.random.default_rng().random(2_500_000, "f4")
    job = dict(tasks=16, broadcast={"vp": model}, dtype="f4", shape=model.size, warm=True, **more)
    j=submit(lambda chunk: shot(chunk.arrays["vp"]), **job); t1=time.time()
    r=j.result(); t2=time.time()
    assert (r == 16*model).all()
    print(stamp(t0), 'submit %.2f result %.2f total %.2f'%(t1-t0,t2-t1,t2-t0), getattr(j,'id',''), flush=True)
    return t2-t0, j
for j in [gridspan.submit(lambda c:[c.number], tasks=8,dtype='i8',shape=1,warm=True,sites=s) for s in 'abcd']:
    assert j.result()[0]==28
ts=[step() for _ in range(int(os.environ.get('N',10)))]
print('median saved', numpy.median([t for t,_ in ts[2:]]))
if os.environ.get('REPORT'): subprocess.run(['gridspan','report',ts[-1][1].id])
if os.environ.get('UNSAVED'):
  with gridspan.lease(slots=8) as l:
    print('median unsaved', numpy.median([step(l.submit,save=False)[0] for _ in range(6)][2:]))
