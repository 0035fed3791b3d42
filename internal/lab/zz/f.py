import sys,os,random,subprocess,time,threading,math
def S(*a): return [('internal/lab/zz/s/%s.toml'%n if '/' not in n else 'scenarios/causes/%s.toml'%n) for n in a]
B=['wait','nar','nolop']
G=[
 (S('to','rush','crowd/takers','crowd/poor','restart/tight-long'),B,['nolop','sticky','ml=0.6']),
 (S('rush','crowd/takers','crowd/poor','ramp','crowd','crowd/cover-1.1','restart/queue-outage','tight-mesh/cover-1.25'),B,['nolop','sticky','ml=0.6']),
 (S('t2','short-delay/three-seconds-tight','short-delay/two-seconds','short-delay/parents-lost','restart/three-seconds'),['nar'],['wait','left','lastq=0.8','nolop','xHalf']),
 (S('tight-mesh/two-fast','tight-mesh/two-fast-late','tight-mesh/base-only-plain','tight-mesh/thin-stream','exodus/fast-tenth','rush/liars','rush/unmeasured-few','liars/doomsayers-tight','nats/fast-but-strict'),B,['nolop','sticky','ml=0.6']),
 (S('fallen-uplink/phones','fallen-uplink/trickle','fallen-uplink/cut-deep','slow-uplink/one-slice','slow-uplink/handshakes','loss/twelve-percent','liars/hostile','origin-line/falls-at-once'),B,['xMiss','xNews','xUnt','xHolds','xRep']),
 (S('nar','narrow-download/everyone','narrow-download/short-buffers','narrow-download/long-buffers','narrow-download/short-delay','narrow-download/thin-links','narrow-download/under-350-kbps','narrow-download/probing'),['wait','nolop'],['nar','xNews','xUnt','xHolds','xRep']),
]
k=int(sys.argv[2])
sc,base,fl=G[k%len(G)]; end=time.time()+float(sys.argv[1]); res={s:[] for s in sc}; cpu={s:0 for s in sc}
def work():
  while time.time()<end:
    s=min(sc,key=lambda s:cpu[s]); cpu[s]+=5; on=[random.random()<.5 for f in fl]; t=time.time()
    o=subprocess.run(['/tmp/base/zf','-v','-1','-from',str(random.randrange(2000,10**6)),s],env=dict(os.environ,GOMAXPROCS='1',X=','.join(base+[f for f,b in zip(fl,on) if b])),capture_output=True,text=True).stdout
    cpu[s]+=time.time()-t-5
    if 'RAW' in o: res[s].append((on,list(map(float,o.split('RAW')[1].split()))))
T=[threading.Thread(target=work) for _ in range(16)]; [t.start() for t in T]; [t.join() for t in T]
print('group',k,'dlnmiss/dlnlost/deff*1000 (rush: dwaitmax):',*fl)
for s in sc:
  r=res[s]; n=len(r)
  if n<4: continue
  m=lambda q,i:sum(v[i] for _,v in q)/max(len(q),1)
  sd=lambda i:2*math.sqrt(sum((v[i]-m(r,i))**2 for _,v in r)/n/n)
  j=3 if s.endswith('/rush.toml') else 2; u=1 if j==3 else 1000
  print(os.path.basename(s)[:-5][:12],n,'%.1f/%.1f±%.2f/%.2f/%.0f'%(m(r,0),m(r,1),sd(0),sd(1),sd(j)*u),*['%+.2f/%+.2f/%+.0f'%tuple((m([e for e in r if e[0][a]],i)-m([e for e in r if not e[0][a]],i))*w for i,w in((0,1),(1,1),(j,u))) for a in range(len(fl))])
