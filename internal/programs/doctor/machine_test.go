package doctor

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/httpd"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/ffmpeg"
)

func TestPorts(t *testing.T) {
	tcp, udp := must(net.Listen("tcp", "127.0.0.1:0")), must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer tcp.Close()
	defer udp.Close()
	want(t, checkFree("tcp", "127.0.0.1:0", "listen"), OK, "is free")
	want(t, checkFree("udp", "127.0.0.1:0", "udp"), OK, "is free")
	want(t, checkFree("tcp", tcp.Addr().String(), "admin"), Fail, "change the setting admin")
	want(t, checkFree("udp", udp.LocalAddr().String(), "udp"), Fail, udp.LocalAddr().String())
	want(t, judgePort("tcp :443", "listen", os.ErrPermission), Warn, "sudo")
}

func TestAddress(t *testing.T) {
	own, nat, stale := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::1")
	check := func(cfg settings.Config, records ...netip.Addr) Finding {
		return checkAddress(t.Context(), cfg.Resolved(), []netip.Addr{own}, func(context.Context, string, string) ([]netip.Addr, error) {
			if len(records) == 0 {
				return nil, errors.New("no such host")
			}
			return records, nil
		})
	}
	const host = "live.example.org"
	want(t, check(settings.Config{Host: host}, own), OK, "leads to 192.0.2.1")
	want(t, check(settings.Config{Host: host}), Fail, "Add a DNS record")
	want(t, check(settings.Config{Host: host}, own, stale), Fail, "2001:db8::1")
	want(t, check(settings.Config{Host: host}, nat), Fail, `public_ips = ["192.0.2.2"]`)
	want(t, check(settings.Config{Host: host, PublicIPs: []netip.Addr{nat}}, nat), OK, "")
	want(t, check(settings.Config{Host: host, Proxies: []httpd.Proxy{{}}}, nat), OK, "")
	want(t, check(settings.Config{}), Warn, "Set host")
}

func TestThisMachinesClock(t *testing.T) {
	want(t, checkClock(true, nil), OK, "time server")
	want(t, checkClock(false, nil), Warn, "chrony")
	want(t, checkClock(false, errors.ErrUnsupported), Warn, "cannot tell")
}

func TestFiles(t *testing.T) {
	want(t, checkFiles("it", wantedFiles), OK, "16384")
	want(t, checkFiles("it", 1024), Fail, "LimitNOFILE")
	want(t, checkFiles("it", 0), Warn, "cannot tell")
}

func TestDisk(t *testing.T) {
	dir, cfg := t.TempDir(), settings.Default()
	if space, err := store.Free(dir); space <= 0 || err != nil {
		t.Errorf("%v bytes are free (%v)", space, err)
	}
	holding := func(bytes float64) func(string) (float64, error) {
		return func(string) (float64, error) { return bytes, nil }
	}
	cfg.Data, cfg.SegmentMs = filepath.Join(dir, "not", "yet"), 10_000 // so long that no busy disk is too slow
	want(t, checkDisk(cfg, origin.Saved{}, holding(1e9)), OK, dir+" has 1.0 GB")
	if left := must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
	want(t, checkDisk(cfg, origin.Saved{}, holding(1e8)), Fail, "Make that 560 MB")
	cfg.Data = os.DevNull
	want(t, checkDisk(cfg, origin.Saved{}, holding(1e9)), Fail, "a folder that the origin can write")
	want(t, judgeSaving(dir, 1e9, 300*time.Millisecond, time.Second), Fail, "local disk")
}

func TestTheDiskIsSizedForTheLadderThatTheEncoderChose(t *testing.T) {
	cfg := settings.Default()
	cfg.Data = t.TempDir()
	saved, free := origin.Saved{Folder: cfg.Data, Ladder: []int{2000, 48_000}}, func(string) (float64, error) { return 6e8, nil }
	want(t, checkDisk(cfg, saved, free), Fail, "Make that 1250 MB")

	held := must(os.Create(filepath.Join(cfg.Data, "1.seg")))
	defer held.Close()
	held.Truncate(1e7)
	want(t, checkDisk(cfg, saved, free), Fail, "Make that 1240 MB")

	cfg.HistoryS = 0
	want(t, checkDisk(cfg, saved, free), Fail, "Make that 602 MB")
}

// slowDisk takes a while over each sync, of a file or of the folder.
type slowDisk struct{ store.Mem }

type slowFile struct{ store.File }

const slowSync = 200 * time.Millisecond

func (d *slowDisk) Sync() error { time.Sleep(slowSync); return d.Mem.Sync() }
func (f slowFile) Sync() error  { time.Sleep(slowSync); return f.File.Sync() }

func (d *slowDisk) Create(name string) (store.File, error) {
	f, err := d.Mem.Create(name)
	return slowFile{f}, err
}

func TestADiskIsTimedOverEverySyncOfASave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		format := ledger.WithLadder(settings.Default().Format())
		want(t, judgeSaving("it", 1e9, must(timeSaving(&slowDisk{}, format)), format.Segment), Fail, "takes 800ms")
	})
}

func TestFFmpeg(t *testing.T) {
	// blind returns an ffmpeg that lists nothing when it is given the option.
	blind := func(option string) ffmpeg.Program {
		script := filepath.Join(t.TempDir(), "ffmpeg")
		os.WriteFile(script, []byte("#!/bin/sh\ncase \"$*\" in *"+option+") exit;; esac\nexec ffmpeg \"$@\"\n"), 0o700)
		return ffmpeg.Program(script)
	}
	noSRT, noH264 := blind("-protocols"), blind("-encoders")
	want(t, checkFFmpeg(t.Context(), "ffmpeg"), OK, "encodes with")
	want(t, checkFFmpeg(t.Context(), "no-such-ffmpeg"), Fail, "cannot run no-such-ffmpeg")
	want(t, checkFFmpeg(t.Context(), noSRT), OK, "encodes with") // the encoder takes SRT itself
	want(t, checkFFmpeg(t.Context(), noH264), Fail, "no H.264 encoder")
}

func TestTheArchivesDiskMustHaveRoomForAMatch(t *testing.T) {
	cfg := settings.Default()
	cfg.Data = t.TempDir()
	for space, verdict := range map[float64]Verdict{9e8: Fail, 2e9: Warn, 1e10: OK} {
		want(t, checkArchive(cfg, origin.Saved{}, func(string) (float64, error) { return space, nil }), verdict, "video")
	}
}

func TestChannelsShareTheArchivesDisk(t *testing.T) {
	cfg := settings.Default()
	cfg.Data = t.TempDir()
	cfg.Tables = []map[string]any{{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "none", "archive_gb": 0}}
	own, _ := cfg.Channel("a")
	want(t, checkArchive(own, origin.Saved{}, func(string) (float64, error) { return 28e9, nil }), OK, "5.0 more hours")
	want(t, checkArchive(own, origin.Saved{}, func(string) (float64, error) { return 10e9, nil }), Warn, "100 more minutes")
}

func TestTheArchiveIsPromisedNoMoreThanItsLimitKeeps(t *testing.T) {
	cfg := settings.Default()
	cfg.Data = t.TempDir()
	for _, c := range []struct {
		gb      float64
		verdict Verdict
		words   string
	}{{0.9, Warn, "last 0.5 hours"}, {18, OK, "last 10.0 hours"}, {1000, OK, "55.0 more hours"}} {
		cfg.ArchiveGB = c.gb
		want(t, checkArchive(cfg, origin.Saved{}, func(string) (float64, error) { return 100e9, nil }), c.verdict, c.words)
	}
}
