package door

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestTurnsAreTrueOnAHostThatGetsFarLessCPUThanItBelieves(t *testing.T) {
	for _, slow := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond} {
		st, able := newStreet(Config{Cores: 32}), float64(s/slow)
		st.slow = slow
		st.send(0, 30*s, 3*able, apart)
		st.runDirect()
		if least, _ := st.rates(1, 85); least < 0.7*able || st.late > 3*s || int64(st.misled) > st.Counts().Booked/10 {
			t.Errorf("of %.0f a second, it let in %.0f, and put %d off, by up to %v: %+v", able, least, st.misled, st.late, st.Counts())
		}
	}
}

func TestAFreezeIsNotTakenForAShortageOfCPU(t *testing.T) {
	d := New(0, Config{Upload: upload, Cores: 2, Patience: UsualPatience})
	for now := mesh.Time(0); now < 10*s; now += s / 100 {
		d.Began(now, 0, Direct)
	}
	d.Began(11*s, s, Direct)
	if d.Began(12*s, 0, Direct); d.Work(Direct) != directCPU/2 {
		t.Errorf("a visit is taken to need %v", d.Work(Direct))
	}
}

func TestHandshakesThatOnlyTellATurnHaveAShareOfTheCPU(t *testing.T) {
	d := New(0, Config{Upload: 1e9, Cores: 1, Patience: BriskPatience})
	for _, now := range []mesh.Time{0, s} {
		for i := range mesh.Source(5000) {
			d.Call(now, i)
		}
	}
	if told := d.Counts().Told; told == 0 || time.Duration(told-1)*tellCPU > tellBurst/4 {
		t.Errorf("%d were told", told)
	}
}

func TestAShortageThatPassesLeavesNoLongTurnsAndNoLowRate(t *testing.T) {
	d := New(0, Config{Upload: upload, Cores: 8, Patience: UsualPatience})
	for now := mesh.Time(0); now < 5*s; now += longestGap {
		d.Began(now, s, Direct)
	}
	const crowd = 20_000
	for i := range mesh.Source(crowd) {
		d.Reserve(5*s, i, 5*s+d.Wait(5*s))
	}
	if short, wait := d.Work(Direct), d.Wait(5*s); short < longestGap || wait > farAhead+3*crowd*directBytes*s/upload {
		t.Errorf("with a visit in %v, the queue is %v long", short, wait)
	}
	for now := 5 * s; now < 25*s; now += s / 10 {
		d.Began(now, 0, Direct)
	}
	if d.Work(Direct) > 2*directCPU/8 {
		t.Errorf("20 s later, a visit is taken to need %v", d.Work(Direct))
	}
}

func TestAWaitForUploadIsNotTakenForAShortageOfCPU(t *testing.T) {
	const each = directBytes * s / upload
	d, now := New(0, Config{Upload: upload, Cores: 2, Patience: UsualPatience}), mesh.Time(0)
	d.Behind(now, 500, s) // answers are being paid for, and nothing is sent
	for now = s; now < 2*s; now += each {
		d.Behind(now, 500, each)
		d.Began(now, s, Direct)
		d.Spent(directBytes / 2)
	}
	if d.Work(Direct) != directCPU/2 {
		t.Errorf("a visit is taken to need %v", d.Work(Direct))
	}
}
