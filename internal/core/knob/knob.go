package knob
import ("os";"strconv";"strings")
var m = map[string]float64{}
var Trace uint64
var From, To float64
func init(){ for _,kv:=range strings.Split(os.Getenv("K"),","){ if kv==""{continue}; k,v,ok:=strings.Cut(kv,"="); f:=1.0; if ok {f,_=strconv.ParseFloat(v,64)}; m[k]=f } }
func F(n string,d float64) float64 { if v,ok:=m[n];ok{return v}; return d }
func On(n string) bool { return m[n]!=0 }
