// Two browsers pass bytes to each other by WebRTC with nothing else, and the CPU is read by thread.
import http from "node:http"; import fs from "node:fs"; import {spawn} from "node:child_process";
const page = `<script type=module>
const me = +location.hash.slice(1), post=(k,v)=>fetch('/put/'+k,{method:'POST',body:JSON.stringify(v)}), get=async k=>(await fetch('/get/'+k)).json();
for (let n=0;;n++){ const c=await get('c'+n); const pcs=[], chs=[]; let got=0;
 await Promise.all(Array.from({length:c.conns},async(_, i)=>{ const pc=new RTCPeerConnection(); pcs.push(pc);
  const ch=pc.createDataChannel('',{negotiated:true,id:1,...(c.opt??{maxPacketLifeTime:1500})}); ch.binaryType='arraybuffer'; ch.onmessage=e=>got+=e.data.byteLength; chs.push(ch);
  const open=new Promise(r=>ch.onopen=r), done=new Promise(r=>pc.onicecandidate=e=>e.candidate||r());
  if(me) await pc.setRemoteDescription(await get('o'+n+'-'+i));
  await pc.setLocalDescription(); await done; await post((me?'a':'o')+n+'-'+i,pc.localDescription);
  if(!me) await pc.setRemoteDescription(await get('a'+n+'-'+i)); await open;}));
 const buf=new Uint8Array(c.size??0); let k=0, t0=performance.now(), sent=0;
 const t=c.every&&setInterval(()=>{ const due=(performance.now()-t0)/1000*(c.rate??0); while(sent<due){ const ch=chs[k++%chs.length]; for(let j=0;j<(c.run??1);j++){ch.send(buf); sent++;} } },c.every);
 await post('r'+n+me,1); await get('e'+n); clearInterval(t); await post('g'+n+me,got/(performance.now()-t0)); pcs.forEach(p=>p.close()); }
</script>`;
const box=new Map(), slot=k=>{ if(!box.has(k)){let r; const p=new Promise(x=>r=x); box.set(k,{p,r});} return box.get(k)};
const {WebSocketServer}=await import("ws");
const srv=http.createServer((q,s)=>{s.setHeader('content-type','text/html'); s.end(page.replace(/post=.*\n/,`ws=new WebSocket('ws://'+location.host), w=new Map(), post=(k,v)=>ws.send(JSON.stringify([k,v])), get=k=>new Promise(r=>{w.set(k,r);ws.send(JSON.stringify([k]))}); ws.onmessage=e=>{const [k,v]=JSON.parse(e.data); w.get(k)(v)}; await new Promise(r=>ws.onopen=r);\n`))}).listen(8000);
new WebSocketServer({server:srv}).on('connection',ws=>ws.on('message',async m=>{const a=JSON.parse(m); if(a.length>1) slot(a[0]).r(a[1]); else ws.send(JSON.stringify([a[0],await slot(a[0]).p]))}));
const kids=[0,1].map(i=>spawn('chromium',['--headless','--no-sandbox','--disable-gpu','--no-first-run','--disable-background-networking','--disable-component-update','--no-proxy-server','--disable-features=WebRtcHideLocalIpsWithMdns','--remote-debugging-port=0','--user-data-dir='+fs.mkdtempSync('/tmp/floor-'),'http://127.0.0.1:8000/#'+i],{stdio:'ignore'}));
const sleep=s=>new Promise(r=>setTimeout(r,s*1000));
function cpu(){const o={}; for(const p of fs.readdirSync('/proc').filter(x=>/^\d+$/.test(x))) try{ const c=fs.readFileSync(`/proc/${p}/cmdline`,'utf8'); if(!c.includes('chromium'))continue; const k=/network\.mojom/.test(c)?'net':/type=renderer/.test(c)?'r':'b';
 for(const t of fs.readdirSync(`/proc/${p}/task`)){const n=k+'/'+fs.readFileSync(`/proc/${p}/task/${t}/comm`,'utf8').trim(); o[n]=(o[n]??0)+fs.readFileSync(`/proc/${p}/task/${t}/schedstat`,'utf8').split(' ')[0]/1e6}}catch{}
 const u=fs.readFileSync('/proc/net/snmp','utf8').split('\n').filter(l=>l.startsWith('Udp:'))[1].split(' '); o.pk=+u[1]+ +u[4]; return o}
await sleep(8);
for(const [n,c] of eval(process.argv[2]).entries()){ slot('c'+n).r(c); await slot('r'+n+0).p; await slot('r'+n+1).p; await sleep(c.warm??2); const W=c.w??6, a=cpu(); await sleep(W); const b=cpu(); slot('e'+n).r(1);
 const d=Object.keys(b).map(k=>[k,(b[k]-(a[k]??0))/W/2]); console.log(JSON.stringify(c),'kB/s',(await slot('g'+n+0).p).toFixed(0),'TOTAL',d.filter(x=>x[0]!='pk'&&x[1]>0).reduce((s,x)=>s+x[1],0).toFixed(1),d.filter(x=>x[1]>.5).map(x=>x[0]+'='+x[1].toFixed(1)).join(' ')); }
process.exit();
