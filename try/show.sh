#!/bin/bash
# show.sh DIR N: under 2,000 characters
d=$1
pp() { go tool pprof -top -cum "${@:2}" $d/$1.prof 2>/dev/null | awk '/flat%/{on=1;next} on{n=$6; sub(/.*\//,"",n); gsub(/[(*)]/,"",n); print n, $4}'; }
{
case $(( $2 % 3 )) in
1) awk 'NR%'${EVERY:-3}'==2' $d/door.log | head -13;;
2) pp cpu -focus 'Loop..Do$' | grep -v 'func\|gowrap' | head -26 | tr '\n' ' '; echo;;
0) pp cpu -focus 'mux..read$' | grep -v 'func\|gowrap' | head -14 | tr '\n' ' '; echo; pp mutex | grep -v 'func\|gowrap'| head -10 | tr '\n' ' '; echo;;
esac
} | head -c 750
pp cpu -nodefraction 0 | grep -E 'mux.read |Loop.Do |gcBgMarkWorker |gcAssistAlloc |FSM.Run |inbox.deliver |runtime.schedule |Reception.usher ' | tr '\n' ' '; echo
cat $d/top $d/drops
grep -a 'was told' $d/out | sed -E 's/.*: (.)[a-z-]*(@[0-9ms]*) was told (.*) s, and had a picture after (.*) s/\1\2:\3>\4/' | tr '\n' ' '; echo
grep -aE '_test.go:[0-9]+: |^panic|^FAIL.*build' $d/out | grep -av 'was told\|met a second\|process_test\|the chain\|before the crowd, all' | sed 's/.*_test.go:[0-9]*: //' | cut -c1-90 | head -4
grep -a 'met a second' $d/out | sed -E 's/.*go:[0-9]+: *//; s/ (in and|met a second,|bytes and|each|ms|Mbps;)//g; s/ sockets,/ws/; s/ waiting;/w/'
grep -a '^--- ' $d/out | cut -c1-9
