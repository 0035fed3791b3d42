package mp4time

import (
	"bytes"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

func FuzzFirstShown(f *testing.F) {
	var header, data seekablebuffer.Buffer
	init := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 1000, Codec: &codecs.MJPEG{Width: 16, Height: 16}}}}
	part := fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 1, BaseTime: 2000, Samples: []*fmp4.Sample{
		{Duration: 500, PTSOffset: 1000, Payload: []byte("second")}, {Duration: 500, Payload: []byte("first")},
	}}}}
	if err, err2 := init.Marshal(&header), part.Marshal(&data); err != nil || err2 != nil {
		f.Fatal(err, err2)
	}
	if first, found := FirstShown(header.Bytes(), data.Bytes()); !found || first != 2.5*second {
		f.Errorf("the first picture is at %d (%v)", first, found)
	}
	f.Add(header.Bytes(), data.Bytes())
	f.Add(append([]byte("\x00\x00\x00\x1celst\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x09\xff\xff\xff\xff\x00\x01\x00\x00\x00\x00\x00\x08avc3"), header.Bytes()...), data.Bytes())
	f.Fuzz(func(t *testing.T, header, data []byte) {
		before := bytes.Clone(header)
		if FirstShown(header, data); !bytes.Equal(header, before) {
			t.Error("it changed the header")
		}
	})
}
