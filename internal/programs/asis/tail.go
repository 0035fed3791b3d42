package asis

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/ts"
)

// A file's key is made from its tail, which must reach back into its coded picture: others may have the same sound, and anyone can guess padding.

// The picture is judged in runs of runLen. Padding shrinks to a few dozen bytes, and coded video hardly at all, so one counts if it keeps half.
const runLen = 1024

var (
	errUnread    = errors.New("its files are not fragmented MP4 or MPEG-TS that can be read, so no key can be made from their picture")
	errNoPicture = errors.New("the later half of a file has too little coded picture to make its key, as with a still, padding, or more sound than picture")
)

// tailAt returns where a file's tail begins. It asks for the header only if the file has several tracks.
func tailAt(file []byte, chained bool, header func() ([]byte, error)) (int, error) {
	picture, err := pictureOf(file, header)
	if chained && errors.Is(err, errUnread) {
		picture = [][]byte{file}
	} else if err != nil {
		return 0, err
	}
	var shrunk bytes.Buffer
	shrinker, _ := flate.NewWriter(&shrunk, flate.BestSpeed) // nothing here can fail
	var run []byte
	found := 0
	for _, part := range slices.Backward(picture) {
		begins := cap(file) - cap(part)
		for end := len(part); end > 0; {
			from := max(end-runLen+len(run), 0)
			if run, end = append(run, part[from:end]...), from; len(run) < runLen {
				break
			} else if begins+from < len(file)/2 {
				return 0, errNoPicture
			}
			shrunk.Reset()
			shrinker.Reset(&shrunk)
			shrinker.Write(run)
			shrinker.Close()
			if run = run[:0]; shrunk.Len() >= runLen/2 {
				found += runLen
			}
			if found >= stream.LeastTail {
				return begins + from, nil
			}
		}
	}
	return 0, errNoPicture
}

// pictureOf returns the parts of a file that are of its video, in order. They alias it.
func pictureOf(file []byte, header func() ([]byte, error)) ([][]byte, error) {
	if parts, is := pictureOfTS(file); is {
		return parts, nil
	}
	fragments, err := mp4time.ReadParts(file)
	if err != nil {
		return nil, fmt.Errorf("%w (%.80v)", errUnread, err)
	}
	samples, video := map[int][][]byte{}, 0
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			for _, s := range track.Samples {
				samples[track.ID], video = append(samples[track.ID], s.Payload), track.ID
			}
		}
	}
	if len(samples) == 0 {
		return nil, errUnread
	} else if len(samples) > 1 {
		data, err := header()
		if err != nil {
			return nil, fmt.Errorf("its header, which says which track is the picture: %w", err)
		}
		video = videoTrack(data)
	}
	slices.SortFunc(samples[video], func(a, b []byte) int { return cap(b) - cap(a) })
	return samples[video], nil
}

// pictureOfTS goes by the IDs of PES packets, which say "video" whatever the codec or the DRM.
func pictureOfTS(file []byte) (parts [][]byte, is bool) {
	isVideo := map[uint16]bool{}
	for ; len(file) >= ts.PacketLen && file[0] == ts.SyncByte; file = file[ts.PacketLen:] {
		p := ts.Parse(file[:ts.PacketLen])
		if id, isPES := bytes.CutPrefix(p.Payload, []byte{0, 0, 1}); p.Begins {
			isVideo[p.PID] = isPES && len(id) > 0 && id[0]>>4 == 0xe
		}
		if isVideo[p.PID] && len(p.Payload) > 0 {
			parts = append(parts, file[ts.PacketLen-len(p.Payload):ts.PacketLen])
		}
	}
	return parts, len(file) < ts.PacketLen && len(isVideo) > 0
}

// videoTrack returns the ID of the first in a header, or -1. Package fmp4 would pass over one that is encrypted.
func videoTrack(header []byte) int {
	if mp4time.Check(header) != nil {
		return -1
	}
	r, trak := bytes.NewReader(header), mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak()}
	boxes, _ := mp4.ExtractBoxesWithPayload(r, nil, []mp4.BoxPath{
		slices.Concat(trak, mp4.BoxPath{mp4.BoxTypeTkhd()}), slices.Concat(trak, mp4.BoxPath{mp4.BoxTypeMdia(), mp4.BoxTypeHdlr()}),
	})
	id := -1
	for _, box := range boxes {
		switch b := box.Payload.(type) {
		case *mp4.Tkhd:
			id = int(b.TrackID)
		case *mp4.Hdlr:
			if string(b.HandlerType[:]) == "vide" {
				return id
			}
		}
	}
	return -1
}
