package timeline

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestAGapMovesNoSoundHoweverTheTracksAreInterleaved(t *testing.T) {
	type unit struct {
		isSound bool
		at      int64
	}
	const block = 6 * second
	for name, place := range map[string]func(at, later int64) int64{
		"closely":   func(at, later int64) int64 { return at + later },
		"far apart": func(at, later int64) int64 { return at + later*5*second/2 },
		"in blocks": func(at, later int64) int64 { return at/block*2 + later },
	} {
		for _, kinds := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
			missing, later := kinds[0], map[bool]int64{kinds[1]: 1}
			for from := int64(13); from < 19; from++ {
				var units []unit
				for at := int64(0); at < 40*second; at += second / 10 {
					units = append(units, unit{false, at}, unit{true, at})
				}
				units = slices.DeleteFunc(units, func(u unit) bool { return u.isSound == missing && u.at >= from*second && u.at < (from+4)*second })
				slices.SortStableFunc(units, func(a, b unit) int { return cmp.Compare(place(a.at, later[a.isSound]), place(b.at, later[b.isSound])) })
				line, held, moved := New(), 0, int64(0)
				sound := line.Muxed()
				for _, u := range units {
					if !u.isSound {
						moved = cmp.Or(moved, line.Picture(u.at, u.at, false))
						sound.Look()
						continue
					}
					held++
					sound.Note(u.at, 0, func() {})
					sound.Put(func(shift int64) { held, moved = held-1, cmp.Or(moved, shift) })
				}
				if held > 0 || moved != 0 {
					t.Errorf("%s, with the sound later: %t, and a gap in the sound: %t, at %d s: a track was moved by %d", name, kinds[1],
						missing, from, moved)
				}
			}
		}
	}
}

func TestALivePlaylistThatKeepsTimeHasNotLostMinutes(t *testing.T) {
	for late, want := range map[time.Duration]int64{0: 101, 188 * time.Second: 289} {
		line, began := New(), time.Now()
		segment(line, Seam{Made: began}, 100*second)
		if got := segment(line, Seam{Made: began.Add(time.Second + late)}, 289*second); got != want*second {
			t.Errorf("a segment that is %v late is put at %v", late, Duration(got))
		}
	}
}

// segment reads a second of pictures, and returns where that begins on the line.
func segment(l *Line, s Seam, from int64) (at int64) {
	s.Length = second
	defer l.Begin(s)()
	for n := int64(0); n < 25; n++ {
		if shift := l.Picture(from+n*usualStep, from+n*usualStep, false); n == 0 {
			at = from + shift
		}
	}
	return at
}

func TestATrackThatMovesToAnotherPackagerAloneKeepsItsPlace(t *testing.T) {
	for _, picturesMove := range []bool{false, true} {
		for _, ahead := range []int64{0, 3 * second / 2, -3 * second / 2, 4000 * second} {
			seamOf := func(n int64, moves bool) (Seam, int64) {
				is := moves && n == 4
				return Seam{Length: second, Tagged: is, Moved: is, Dated: is}, (100+n)*second + map[bool]int64{true: ahead}[moves && n >= 4]
			}
			line := New()
			for n := range int64(12) {
				if s, from := seamOf(n, picturesMove); segment(line, s, from) != (100+n)*second {
					t.Fatalf("with a clock %d ahead, the pictures' segment %d is out of place", ahead, n)
				}
			}
			line.End()
			sound := line.Apart()
			for n := range int64(12) {
				s, from := seamOf(n, !picturesMove)
				if sound.Begin(s); from+sound.Shift(from, second, func() {}) != (100+n)*second {
					t.Fatalf("with a clock %d ahead, to which the pictures move: %t, the sound's segment %d is out of place", ahead, picturesMove, n)
				}
			}
		}
	}
}

// Only the sound's list still has the end of an advert, or only that has come to the end of one.
func TestListsMayBeJoinedOnEitherSideOfADiscontinuity(t *testing.T) {
	const advert, programme = 50_000 * second, 100 * second
	line := New()
	for n := range int64(8) {
		segment(line, Seam{Period: 1}, programme+n*second)
	}
	sound := line.Apart()
	if sound.Begin(Seam{Length: second}); advert+sound.Shift(advert, 0, func() {}) > programme-second {
		t.Error("the advert's sound is played with the programme")
	}
	if sound.Begin(Seam{Length: second, Period: 1, Tagged: true}); sound.Shift(programme, 0, func() {}) != 0 {
		t.Error("the programme's sound is moved")
	}

	line = New()
	segment(line, Seam{}, programme)
	for n := range int64(8) {
		segment(line, Seam{Period: 1, Tagged: n == 0}, programme+n*second)
	}
	sound = line.Apart()
	if sound.Begin(Seam{Length: second, Period: 1}); sound.Shift(programme, 0, func() {}) != second {
		t.Error("the programme's sound is played with the advert")
	}
}

// Each part begins its clock again, and lasts one segment or two. The first cue comes late, and each is somewhere else in its segment.
func TestSubtitlesFindTheirPicturesHoweverLongTheirSegments(t *testing.T) {
	const length, start = 6 * second, 10 * second
	parts := []struct{ period, into, cue int64 }{{0, 0, -1}, {0, 1, -1}, {1, 0, 5}, {2, 0, 0}, {2, 1, 5}, {3, 0, -1}, {4, 0, 1},
		{5, 0, 5}, {5, 1, 0}}
	line := New()
	words := line.Subtitles()
	for n, p := range parts {
		end := line.Begin(Seam{Length: length, Period: p.period, Tagged: n > 0 && p.into == 0})
		for at := start + p.into*length; at < start+(p.into+1)*length; at += usualStep {
			line.Picture(at, at, false)
		}
		end()
	}
	line.End()
	for n, p := range parts {
		words.Begin(Seam{Length: length, Period: p.period, Tagged: n > 0 && p.into == 0})
		if at := start + p.into*length + p.cue*second; p.cue >= 0 && at+words.Shift(at, 0, func() {}) != start+int64(n)*length+p.cue*second {
			t.Errorf("the cue of segment %d is out of place", n)
		}
	}
}

// The programme has a discontinuity that changes nothing, and soon an advert, after which it has the same clock again.
func TestATrackIsNotTakenPastAnAdvertByALaterRunOfItsOwnClock(t *testing.T) {
	starts := []int64{100, 101, 102, 103, 7, 105, 106, 8, 9}
	periods := []int64{0, 0, 1, 1, 2, 3, 3, 4, 4}
	seamOf := func(n int) Seam {
		return Seam{Length: second, Period: periods[n], Tagged: n > 0 && periods[n] != periods[n-1]}
	}
	line := New()
	for n, at := range starts {
		segment(line, seamOf(n), at*second)
	}
	line.End()
	sound := line.Apart()
	for n, at := range starts {
		if sound.Begin(seamOf(n)); at*second+sound.Shift(at*second, second, func() {}) != int64(100+n)*second {
			t.Errorf("segment %d is out of place", n)
		}
	}
}

func TestOnlyWhatALivePlaylistShowsToBeLostAtADiscontinuityIs(t *testing.T) {
	for name, c := range map[string]struct {
		from, then int64           // the clock of the first four segments, and of the rest
		late       []time.Duration // those come, in seconds
		dated      bool
		want       int64
	}{
		"an advert that begins at 10 s": {from: 1, then: 10},
		"a clock that has run on":       {from: 100, then: 107, want: 3},
		"the same, late":                {from: 100, then: 107, late: []time.Duration{3, 3, 3}, want: 3},
		"dates that follow on":          {from: 100, then: 107, dated: true},
		"a slow advert":                 {from: 100, then: 1, late: []time.Duration{2}},
		"a restart":                     {from: 100, then: 1, late: []time.Duration{2, 2, 2}, want: 2},
	} {
		line, began, last := New(), time.Now(), int64(0)
		late := slices.Concat(make([]time.Duration, 4), c.late, make([]time.Duration, 3))
		for n := range int64(7) {
			s := Seam{Made: began.Add((time.Duration(n) + late[n]) * time.Second), Period: n / 4, Tagged: n == 4, Dated: n == 4 && c.dated}
			last = segment(line, s, []int64{c.from + n, c.then + n - 4}[n/4]*second)
		}
		if lost := last - (c.from+6)*second + Ticks(line.Outage(last)); lost != c.want*second {
			t.Errorf("%s: %v is lost", name, Duration(lost))
		}
	}
}
