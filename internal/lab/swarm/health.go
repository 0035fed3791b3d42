package swarm

import (
	"math"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/lab/fabric"
)

// A host is behind in any second when over 1% of its timers or packets are later
// than this. The first is what a token bucket holds, so a later timer wastes
// upload. The second is about one of a peer's rounds of requests.
const (
	tolerableTimerLag  = 50 * time.Millisecond
	tolerablePacketLag = 100 * time.Millisecond

	// A host has kept up if it was behind no more often than this. Percentiles
	// of a whole run would hide the few bad seconds that cost viewers their base.
	tolerableSeconds = 2
)

// Health is a line of hosts.jsonl: what a host used, and whether it kept up.
// It tells an overloaded host from a bad schedule.
type Health struct {
	Rank      int    `json:"rank"`
	Address   string `json:"address"`
	Origin    bool   `json:"origin,omitempty"`
	Lost      bool   `json:"lost,omitempty"` // nothing else is known of it
	KeptUp    bool   `json:"kept_up"`
	BehindAtS []int  `json:"behind_at_s,omitempty"`

	TimerLag     Lag     `json:"timer_lag_ms"`  // how late the machines were woken
	PacketLag    Lag     `json:"packet_lag_ms"` // how long after its emulated delay a packet came off a socket
	PeakBacklog  int     `json:"peak_backlog_bytes"`
	ClockErrorMs float64 `json:"clock_error_ms"`

	PeakViewers int     `json:"peak_viewers"`
	Cores       int     `json:"cores"`
	CPUS        float64 `json:"cpu_s"`
	// From the start of scoring: processor time, and the viewers' time added up.
	ScoredCPUS    float64 `json:"scored_cpu_s"`
	ScoredViewerS float64 `json:"scored_viewer_s"`
	PeakCores     float64 `json:"peak_cores"` // in any one second
	PeakMemory    uint64  `json:"peak_memory_bytes"`

	Fabric fabric.Stats `json:"fabric"`
	// Kernel is the bytes sent and received on each of the machine's network
	// interfaces during the run, by any program.
	Kernel map[string][2]uint64 `json:"kernel_bytes,omitempty"`
	// Machine is where its processors' time went, from the start of scoring.
	Machine Load `json:"machine,omitzero"`
}

// Load is shares of the time of all a machine's processors.
type Load struct {
	Busy   float64 `json:"busy"`   // by any program, or the kernel
	Kernel float64 `json:"kernel"` // the part of that in the kernel, which is mostly sending and receiving
	Disk   float64 `json:"disk"`   // idle, and waiting for a disk
	Stolen float64 `json:"stolen"` // wanted, but withheld by a hypervisor
}

// loadBetween returns the load between two readings of the kernel's counters.
func loadBetween(a, b procfs.CPUStat) Load {
	working := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	busy, stolen := working(b)-working(a), b.Steal-a.Steal
	all := busy + stolen + b.Idle - a.Idle + b.Iowait - a.Iowait
	if all <= 0 {
		return Load{}
	}
	share := func(part float64) float64 { return math.Round(1000*part/all) / 1000 }
	return Load{Busy: share(busy), Kernel: share(busy - (b.User + b.Nice - a.User - a.Nice)), Disk: share(b.Iowait - a.Iowait), Stolen: share(stolen)}
}

// Lag sums up a [histogram], in milliseconds.
type Lag struct {
	Mean float64 `json:"mean"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
}

// histogram counts delays by the millisecond, up to a second.
type histogram struct {
	bins        [1000]int64
	n           int64
	total, most time.Duration
}

func (h *histogram) add(d time.Duration) {
	d = max(d, 0)
	h.bins[min(int(d/time.Millisecond), len(h.bins)-1)]++
	h.n, h.total, h.most = h.n+1, h.total+d, max(h.most, d)
}

func (h *histogram) merge(other *histogram) {
	for i, n := range other.bins {
		h.bins[i] += n
	}
	h.n, h.total, h.most = h.n+other.n, h.total+other.total, max(h.most, other.most)
}

func (h *histogram) lag() Lag {
	p99 := len(h.bins) - 1
	for above := h.bins[p99]; p99 > 0 && above <= h.n/100; above += h.bins[p99] {
		p99--
	}
	return Lag{millis(h.total / time.Duration(max(h.n, 1))), float64(p99), millis(h.most)}
}

func millis(d time.Duration) float64 { return math.Round(d.Seconds()*1e5) / 100 }

// lags is how late a host's timers and packets have been.
type lags struct{ timers, packets histogram }

func (l *lags) merge(other *lags) {
	l.timers.merge(&other.timers)
	l.packets.merge(&other.packets)
}

// gauge reads what the operating system says about this process and machine.
type gauge struct {
	Health
	lags
	firstCPU float64
	firstNet procfs.NetDev
	unscored procfs.CPUStat // the machine's, as scoring began
	sampled  time.Duration
}

func newGauge(now time.Duration, h Health) *gauge {
	h.Cores = runtime.GOMAXPROCS(0)
	return &gauge{Health: h, firstCPU: cpuSeconds(), firstNet: interfaces(), unscored: processors(), sampled: now}
}

// memory returns the process's resident bytes or, off Linux, what Go has asked for.
func memory() uint64 {
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			return uint64(stat.ResidentMemory())
		}
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.Sys
}

// interfaces returns the kernel's counters of traffic or, off Linux, none.
func interfaces() (counters procfs.NetDev) {
	if self, err := procfs.Self(); err == nil {
		counters, _ = self.NetDev()
	}
	return counters
}

// processors returns the kernel's counters of processor time or, off Linux, zeros.
func processors() procfs.CPUStat {
	var stat procfs.Stat
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = fs.Stat()
	}
	return stat.CPUTotal
}

// sample adds the time since the last sample, and returns the cores used in it.
func (g *gauge) sample(now time.Duration, scored bool, viewers int, l *lags, f fabric.Stats) (cores float64) {
	span, used := max(now-g.sampled, time.Millisecond).Seconds(), cpuSeconds()-g.firstCPU
	cores = (used - g.CPUS) / span
	if span > 0.5 { // processor time comes in coarse ticks
		g.PeakCores = max(g.PeakCores, cores)
	}
	if scored {
		g.ScoredCPUS, g.ScoredViewerS = g.ScoredCPUS+used-g.CPUS, g.ScoredViewerS+span*float64(viewers)
	} else {
		g.unscored = processors()
	}
	g.sampled, g.CPUS, g.PeakViewers = now, used, max(g.PeakViewers, viewers)
	g.Fabric, g.PeakBacklog = f, max(g.PeakBacklog, f.Backlog)
	if l.timers.lag().P99 > millis(tolerableTimerLag) || l.packets.lag().P99 > millis(tolerablePacketLag) {
		for back := math.Round(span) - 1; back >= 0; back-- { // a stall delays the sample too
			g.BehindAtS = append(g.BehindAtS, int(now.Seconds()-back))
		}
	}
	g.merge(l)
	g.PeakMemory = max(g.PeakMemory, memory())
	return cores
}

func (g *gauge) finish() Health {
	h := g.Health
	h.TimerLag, h.PacketLag = g.timers.lag(), g.packets.lag()
	h.KeptUp = len(h.BehindAtS) <= tolerableSeconds
	h.Machine = loadBetween(g.unscored, processors())
	h.Kernel = map[string][2]uint64{}
	for name, now := range interfaces() {
		if was := g.firstNet[name]; now.TxBytes > was.TxBytes {
			h.Kernel[name] = [2]uint64{now.TxBytes - was.TxBytes, now.RxBytes - was.RxBytes}
		}
	}
	return h
}
