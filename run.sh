#!/bin/bash
# each run takes the next job
n=$(cat /tmp/ctr 2>/dev/null || echo 0); echo $((n+1)) > /tmp/ctr; C=scenarios/causes
tab(){ ks=$1; shift; for k in $ks; do K=$k ./p -q -j 32 "$@" | sed "s/^/$k /"; done | grep == | awk '{k=$1; s=$3; if(!(s in r)){o[n++]=s}; for(i=4;i<=NF;i++){if($i=="bad")b=$(i+1); if($i~/^xf/)x=substr($i,3); if($i=="eff")e=$(i+1); if($i=="lost")l=$(i+1); if($i=="pic")p=$(i+1); if($i=="viol")v=$(i+1)}; split(b,z,"/"); f=(s~/^x/)?x:z[1]; r[s]=r[s] sprintf("|%d %d %d%s",f,l,e*100+.5,v>0?"V":""); if(!(k in F))ko[m++]=k; F[k]+=f; L[k]+=log(1+l); E[k]+=e; P[k]+=p} END{for(i=0;i<n;i++)printf "%s%s\n",substr(o[i],length(o[i])>9?length(o[i])-8:1),r[o[i]]; for(j=0;j<m;j++)printf "%s: f%d ll%.2f e%.4f p%.2f\n",ko[j],F[ko[j]],L[ko[j]]/n,E[ko[j]]/n,P[ko[j]]/n}'; }
NAR="narrow.toml $(echo $C/narrow-download/{ample-origin,everyone,probing,short-buffers,short-delay,thin-links,under-350-kbps}.toml x76010{033,035,058,137,166,212} x77010{053,399})"
UP="$(echo $C/fallen-uplink/* x77010{104,129,143,187,323} x76010{075,144,274})"
#JOBS
KS="W=0 - K=1.6,B=.55 K=1.6,B=.62 K=1.6,B=.62,Y=1,H=1"
case $n in
0) tab "$KS" -s 1-16 -d 45 rtc-rush;;
1) tab "$KS" -s 1-16 $C/rush/{all-at-once,unmeasured-few}.toml $C/tight-mesh/cover-1.{25,5}.toml;;
2) tab "$KS" -s 1-8 $C/crowd/{falling-behind,cover-1.1,cover-1.45,takers}.toml;;
3) tab "$KS" -s 1-16 $C/exodus/fast-tenth-of-less.toml $C/restart/{tight,tight-long,queue-outage}.toml;;
4) tab "W=0 K=1.6,W=0 K=1.6 K=1.8 K=1.6,B=.62,Y=1,H=1" -s 1-16 -d 76 rtc-tight-outage;  ./p -j 32 -s 41-160 x5100218 | grep NOROOM | cut -c1-200 | head -6;;
5) K=K=1.6,B=.62 ./p -j 32 -s 77010001-77010400 x | grep "^x\|^failed" | sed 's/^x 77010//; s/ known[a-z]* buf[0-9]*://; s/base missed//; s/viewers; viewer [0-9]* missed//; s/an outage of the origin/out/; s/a download under twice the base/nar/; s/an uplink of under 50 kbit.s/up/;s/webrtc/w/; s/plain/p/; s/ of /:/g; s/  */ /g' | cut -c1-44 ;;
esac
