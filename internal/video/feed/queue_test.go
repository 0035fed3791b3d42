package feed

import (
	"testing"
	"time"

	"layermesh/internal/video/media"
)

func TestWithoutSoundThePicturesAfterALeapSayIfItIsReal(t *testing.T) {
	for name, c := range map[string]struct {
		then []int64 // after the first twelve slots, of a tenth of a second
		want string
	}{
		"one ahead":   {[]int64{62, 13, 14}, "lno"},
		"two ahead":   {[]int64{36012, 36013, 14, 15}, "llop"},
		"one behind":  {[]int64{-50, 13, 14}, "lno"},
		"a jump on":   {[]int64{36012, 36013, 36014, 36015, 36016}, "mnopq"},
		"a jump back": {[]int64{-50, -49, -48, -47, -46}, "mnopq"},
		"a pause":     {[]int64{24, 25, 26, 27}, "llllllllllllmnop"},
	} {
		var shown []byte
		q := queue{pacer: &pacer{segment: time.Second, mostFPS: MostFPS, slotRate: 10, emit: func(_ media.Cadence, f media.Frame) { shown = append(shown, f.Picture...) }}}
		for i, slot := range append([]int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, c.then...) {
			q.addPicture(slot, []byte{'a' + byte(i)})
		}
		if q.finish(); string(shown) != "abcdefghijkl"+c.want {
			t.Errorf("%s: got %s", name, shown)
		}
	}
}

// Pictures that have waited for it then come in a rush, on top of the few that the encoder has in hand.
func TestSoundThatReturnsDoesNotOverflowTheBacklog(t *testing.T) {
	const fps, inHand, speed = 25, 3, 2
	rush := 0
	q := queue{hasSound: true, pacer: &pacer{segment: time.Second, mostFPS: MostFPS, slotRate: fps, emit: func(media.Cadence, media.Frame) { rush++ }}}
	for slot := range int64(10 * fps) {
		rush = max(rush-speed, 0)
		if q.addPicture(slot, nil); slot < fps || slot >= 5*fps {
			q.pacer.sound.add(q.pacer.slotTime(slot), make([]byte, media.SampleRate/fps*media.SampleLen))
			q.release()
		}
		if inHand+rush > backlogSeconds*fps {
			t.Fatalf("%d frames wait for an encoder that is twice as fast as live", rush)
		}
	}
}

// ffmpeg gives up the last sound before a gap only when the sound returns.
func TestAGapInAPlaylistsSoundDoesNotHoldUpItsPicturesAtTheNext(t *testing.T) {
	const fps = 25
	q := &queue{hasSound: true, pacer: &pacer{playlist: true, segment: time.Second, mostFPS: MostFPS, slotRate: fps, emit: func(media.Cadence, media.Frame) {}}}
	sound := func(slot int64) {
		addBlock(q, soundTrack, slot*1000/fps, make([]byte, media.SampleRate/fps*media.SampleLen), 0)
	}
	for slot := range int64(40 * fps) {
		if q.addPicture(slot, nil); slot == 20*fps {
			sound(12 * fps)
		}
		if slot < 12*fps || slot >= 20*fps && slot < 28*fps {
			sound(slot)
		}
	}
	if len(q.held) > backlogSeconds*fps {
		t.Errorf("%d pictures wait in the second gap", len(q.held))
	}
}

func TestShortHolesInAPlaylistsSoundDoNotHideItsLag(t *testing.T) {
	const fps, segment = 25, 6 * 25
	q := &queue{hasSound: true, pacer: &pacer{playlist: true, segment: time.Second, mostFPS: MostFPS, slotRate: fps, emit: func(media.Cadence, media.Frame) {}}}
	for slot := range int64(segment) {
		q.addPicture(slot, nil)
	}
	for slot := range int64(segment) {
		if slot%fps < 15 {
			addBlock(q, soundTrack, slot*1000/fps, make([]byte, media.SampleRate/fps*media.SampleLen), 0)
		}
	}
	if lag := q.pacer.soundLag; lag < 5*media.SampleRate {
		t.Errorf("sound that came 6 s after its pictures was found to lag by %d samples", lag)
	}
}
