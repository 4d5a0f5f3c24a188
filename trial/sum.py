"""sum.py LOGS OUT: one line for each saved step."""
import sys,json,glob,os,statistics as st
def sec(s): h,m,x=s.split(':'); return int(h)*3600+int(m)*60+float(x)
ev=[]
for f in glob.glob(sys.argv[1]+'/*.log'):
    for l in open(f,errors='replace'):
        if '"INFO"' not in l: continue
        try: j=json.loads(l)
        except: continue
        ev.append((sec(j['timestamp'][11:-1]),os.path.basename(f)[0],j.get('fields',j)))
ev.sort(key=lambda e:e[0]); rows=[]; more=[]; ways=[]
for l in open(sys.argv[2]):
    w=l.split()
    if w[:2]==['median','saved']: break
    if len(w)<7 or w[1]!='submit': continue
    t0,sub,tot=sec(w[0]),float(w[2]),float(w[6])
    e=[(t-t0,s,f) for t,s,f in ev if t0+sub-.05<=t<=t0+tot]
    of=lambda m:[x for x in e if x[2].get('message')==m]
    last=lambda m:max([x[0] for x in of(m)],default=0)
    up=of('sent a large partial')
    begun=max([t-f['took_s'] for t,s,f in up],default=0)
    row=(sub,last('the files have arrived'),begun,last('sent a large partial'),last('made the result from tiles'),tot); rows.append(row)
    vp=lambda m:max([f['seconds'] for t,s,f in of(m) if f.get('file')=='vp'],default=0)
    more.append((vp('a file has been read'),vp('a file has arrived'))); ways.append(str(len(up))+''.join(sorted(s for t,s,f in of('made the result from tiles'))))
    if len(sys.argv)>3: print(' '.join('%.2f'%x for x in row),' '.join('%s>%s@%.1f'%(s,f['to'][0],t-f['took_s']) for t,s,f in up),'seal',''.join(s for t,s,f in of('made the result from tiles')))
rows=rows[2:]; d=[[r[0]]+[b-a for a,b in zip(r,r[1:])]+[r[-1]] for r in rows]
print('submit %.2f model %.2f chunks %.2f upload %.2f tiles %.2f end %.2f TOTAL %.2f'%tuple(st.median(c) for c in zip(*d)),'worst %.2f'%max(r[-1] for r in rows))
print('  read %.2f arrived %.2f'%tuple(st.median(c) for c in zip(*more[2:])),*['%s:%.1f'%(w,r[-1]) for w,r in zip(ways[2:],rows)])
