#!/bin/bash
# run.sh DIR flags: one rush, with the door's log and a profile
here=$(dirname $(realpath $0)); export TRY=$1; shift; mkdir -p $TRY; rm -f $TRY/*.prof
sed 's/^\tgo g.account()/&\n\tgo g.debug()/' internal/network/httpd/gate.go > $TRY/gate.go
echo "{\"Replace\":{\"$PWD/internal/network/httpd/gate.go\":\"$TRY/gate.go\",\"$PWD/internal/network/httpd/zz.go\":\"$here/zz_h.go.txt\",\"$PWD/internal/core/door/zz.go\":\"$here/zz_d.go.txt\"}}" > $TRY/overlay.json
cat > $TRY/ns.sh <<F
#!/bin/bash
(sleep ${LOOK:-32}; top -bn2 -d2 -w 100 | awk '/^top/{n++} n==2' | awk '/^%Cpu/{printf "idle %s ", \$8} NR>7&&NR<16{printf "%s:%d ", substr(\$12,1,5), \$9} END{print ""}' > $TRY/top) &
"\$@"; rc=\$?
awk '/^Udp: [0-9]/{print "udp rcvbuf drops", \$6, "snd", \$7}' /proc/net/snmp > $TRY/drops; exit \$rc
F
chmod +x $TRY/ns.sh
GOFLAGS=-overlay=$TRY/overlay.json go test -tags netns -exec "unshare --net $TRY/ns.sh" -count=1 -timeout 240s -v -run ARush ./internal/lab/e2e "$@" > $TRY/out 2>&1
