# a warm workload with other assumptions: aligned ranges, many more runs, more objects, far disks 27x
import random,math,bisect,itertools,sys,os
R=random.Random(5); out=sys.argv[1]; os.makedirs(out,exist_ok=True)
sites=[(f"s{i}",b,R.choice([200,500,1000])) for i,b in enumerate([2,2,3,3,4,4,4,4,6,8,12])]; far=[(f"f{i}",4,5000) for i in range(3)]
pos={s[0]:(R.random()*14,R.random()*14) for s in sites}; pos.update({f[0]:(50+i*8,10*i) for i,f in enumerate(far)})
def size(k): return int(min(50e6,max(1e3,[17e3,10e3,6e5,14e6][k]*math.exp(R.gauss(0,[1.1,1.3,1,.8][k])))))
N=[700,900,250,220]; objs=[[[f"o/k{k}/{i}",size(k)] for i in range(N[k])] for k in range(4)]
cat=sum(o[1] for l in objs for o in l); d=cat*.02/1e6
open(out+"/sites.csv","w").write("site,boxes,uplink_mbit,box_mbit,disk_mb\n"+"".join(f"{n},{b},{u},1000,{int(d*(27 if n[0]=='f' else 1))}\n" for n,b,u in sites+far))
al=[s[0] for s in sites+far]
open(out+"/rtt.csv","w").write("a,b,rtt_ms\n"+"".join(f"{a},{b},{2 if a==b else round(5+math.dist(pos[a],pos[b]),1)}\n" for i,a in enumerate(al) for b in al[i:]))
open(out+"/objects.csv","w").write("name,bytes,site\n"+"".join(f"{o[0]},{o[1]},f0\n" for l in objs for o in l))
open(out+"/compression.txt","w").write("288\n")
cum=[list(itertools.accumulate((i+1)**-z for i in range(N[k]))) for k,z in enumerate([.95,.8,.8,1.0])]
ev=[(0,"phase","","","","warmup"),(300000,"phase","","","","day2")]; boxes=[f"{n}-{i}" for n,b,_ in sites for i in range(b)]
t=0;c=0;nxt=0;pend=[]
while t<540:
    h=(6+t/12.5)%24; lvl=.03+max(0,math.sin((h-5)/18*math.pi)) if 5<h<23 else .03
    t+=R.expovariate(2600*lvl); c+=1
    while pend and pend[0][0]<t: _,k,i,o=pend.pop(0); objs[k][i]=o
    if t>nxt:
        nxt+=300/(.1*sum(N)); k=R.choices(range(4),N)[0]; i=R.randrange(N[k]); o=[f"o/k{k}/n{c}",size(k)] if R.random()<.6 else objs[k][i]
        ev.append((int(t*1000),"put",1,"f0-0",o[0],o[1])); pend.append((t+6,k,i,o))
        k=R.choices(range(4),N)[0]; i,j=R.randrange(N[k]),R.randrange(N[k]); objs[k][i],objs[k][j]=objs[k][j],objs[k][i]
    k=R.choices(range(4),[48,48,2,2])[0]; o=objs[k][bisect.bisect(cum[k],R.random()*cum[k][-1])]; b=R.choice(boxes)
    if k<3: ev.append((int(t*1000),"get",c,b,o[0],"")); continue
    S=1<<19; i=0; u=t
    while i*S<o[1]:
        ev.append((int(u*1000),"get",c,b,o[0],f"{i*S}-{min(o[1],(i+1)*S)-1}")); u+=.4; i+=1
        if R.random()<.2: break
        if R.random()<.05: i=R.randrange(o[1]//S+1)
ev.sort(key=lambda e:e[0]); open(out+"/events.csv","w").write("ms,op,client,box,object,arg\n"+"".join(",".join(map(str,e))+"\n" for e in ev))
