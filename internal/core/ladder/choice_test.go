package ladder_test

import (
	"testing"
	"time"
)

func TestAUsualShareOfPhonesGetsMoreThanTheBase(t *testing.T) {
	for _, supply := range []float64{2200, 3100, 8000} {
		for phones, served := range map[int]bool{12: false, 20: true, 30: true} {
			m := newMatch(t, 100-phones, supply)
			m.noise = 0.012
			m.join(phones, phone)
			m.run(5 * time.Minute)
			changes := m.run(5 * time.Minute)
			fits := m.made.Total() <= phone || m.made.Middle > 0 && m.made.Base+m.made.Middle <= phone
			if fits != (served || supply > 4000) || changes > 0 {
				t.Errorf("with %d%% of phones and a supply of %.0f, it makes %+v after %d more changes", phones, supply, m.made, changes)
			}
		}
	}
}

func TestAnAudienceThatCanAffordAFineTopGivesItsFewNarrowDownloadsAMiddle(t *testing.T) {
	for _, c := range []struct {
		supply         float64
		narrow, middle int
	}{{3100, 8, 0}, {4400, 3, 0}, {4400, 8, 700}, {4100, 8, 700}} {
		m := newMatch(t, 100-c.narrow, c.supply)
		m.noise = 0.03
		m.join(c.narrow, 1400)
		m.run(8 * time.Minute)
		if changes := m.run(5 * time.Minute); m.made.Middle != c.middle || m.made.Top < 2400 || changes > 0 {
			t.Errorf("with %d%% narrow and a supply of %.0f, it makes %+v after %d more changes", c.narrow, c.supply, m.made, changes)
		}
	}
}

func TestItRisesPastThePhonesCapOnceTheSupplyIsBack(t *testing.T) {
	for _, phones := range []int{12, 20, 30, 50} {
		m := newMatch(t, 100-phones, 1600)
		m.join(phones, phone)
		m.run(time.Minute)
		m.supply = 4000
		m.run(3 * time.Minute)
		if m.made.Total() < 3700 || phones >= 20 && m.made.Middle == 0 {
			t.Errorf("with %d%% of phones: %+v", phones, m.Status())
		}
	}
}

func TestItTurnsBackIfTheTideEndsJustPastThePhonesCap(t *testing.T) {
	m := newMatch(t, 70, 1500)
	m.join(30, phone)
	m.run(time.Minute)
	m.supply, m.usable = 4000, 0.39
	m.run(15 * time.Minute)
	over, changes := 0, 0
	for range 1800 {
		changes += m.run(time.Second)
		if m.made.Total() > phone {
			over++
		}
	}
	if changes > 8 || over > 180 {
		t.Errorf("in half an hour it changed %d times, and was over the cap for %d s", changes, over)
	}
}

func TestARestartInMidChangeDoesNotEchoIt(t *testing.T) {
	m := newMatch(t, 100, 3100)
	m.run(2 * time.Minute)
	m.coming[1].Top -= 100 // the encoder has this advice, and has yet to make it
	m.restart()
	if changes := m.run(time.Minute); changes > 2 {
		t.Errorf("the rates changed %d times", changes)
	}
}

func TestItAddsNoMiddleThatTheMeshCannotCarry(t *testing.T) {
	for supply := 1500.0; supply <= 2000; supply += 50 {
		m := newMatch(t, 78, supply)
		m.join(22, 1300)
		for range 120 {
			m.run(time.Second)
			if r := m.made; r.Middle > 0 && float64(r.Base+r.Middle+r.Top*78/100) > supply {
				t.Fatalf("from a supply of %.0f it makes %+v", supply, r)
			}
		}
	}
}
