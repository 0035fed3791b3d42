package subtitle

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

const second = timed.Second

const file = "\ufeffWEBVTT - a title\r\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:01:00:00.000\r\n\r\nSTYLE\r\n::cue { color: red }\r\n\r\nNOTE not shown\r\n\r\n" +
	"goal\r\n01:00:01.000 --> 01:00:02.500 align:start\r\n<v Ann><c.loud>Goal!</c> 1 < 2\r\n&lt;img src=x&gt; &amp;amp;\x00\r\n\r\n" +
	"1:00:03.000-->1:00:04.000\n<ruby>漢<rt>かん</rt></ruby>字<01:00:03.500> \u200fשלום\xff"

func TestWebVTTIsReadAsPlainTextOnThePicturesClock(t *testing.T) {
	want := []Cue{{11 * second, 25 * second / 2, "Goal! 1 < 2\n<img src=x> &amp;"}, {13 * second, 14 * second, "漢字 \u200fשלום\ufffd"}}
	if got, err := Parse(nil, []byte(file)); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Parse(nil, []byte(`<tt xmlns="http://www.w3.org/ns/ttml"/>`)); err != ErrNotWebVTT {
		t.Errorf("TTML gave %v", err)
	}
}

func box(kind string, body ...[]byte) []byte {
	all := slices.Concat(body...)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(all))), []byte(kind), all)
}

// inMP4 returns a header and a segment, in milliseconds: a pause from 5 s, and then two cues at once.
func inMP4() (header, data []byte) {
	mdhd := box("mdhd", make([]byte, 12), binary.BigEndian.AppendUint32(nil, 1000), make([]byte, 8))
	var out seekablebuffer.Buffer
	(&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 1, BaseTime: 5000, Samples: []*fmp4.Sample{
		{Duration: 1000, Payload: box("vtte")},
		{Duration: 2000, Payload: slices.Concat(box("vttc", box("sttg", []byte("line:0")), box("payl", []byte("<b>Gôl</b>"))), box("vttc", box("payl", []byte("Ie"))))},
	}}}}).Marshal(&out)
	return box("moov", box("trak", box("mdia", mdhd, box("free", []byte("wvtt"))))), out.Bytes()
}

func TestWebVTTInMP4IsReadToo(t *testing.T) {
	if got, err := Parse(inMP4()); err != nil || !slices.Equal(got, []Cue{{5 * second, 6 * second, ""}, {6 * second, 8 * second, "Gôl\nIe"}}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(nil), []byte(file))
	header, data := inMP4()
	f.Add(header, data)
	f.Fuzz(func(t *testing.T, header, data []byte) {
		cues, _ := Parse(header, data)
		for _, c := range cues {
			if c.Text != media.PlainText(c.Text) {
				t.Errorf("%q is not plain", c.Text)
			}
		}
	})
}

func TestEachCueIsShownOnceAtItsTimeThroughATurnOfTheClock(t *testing.T) {
	q := NewQueue()
	q.Add(t.Context(), Cue{1 * second, 4 * second, "one"}, Cue{1 * second, 4 * second, "one"}, Cue{9000 * second, 9001 * second, "stray"}, Cue{3 * second, 5 * second, "two"})
	var got []string
	for s := range int64(6) {
		got = append(got, q.At(timed.Wrap+s*second))
	}
	if !slices.Equal(got, []string{"", "one", "one", "one\ntwo", "two", ""}) {
		t.Errorf("got %q", got)
	}
}
