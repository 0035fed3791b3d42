package playlist

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/url"
	"strings"
	"time"

	"layermesh/internal/video/timed"
)

const (
	// fromEnd is how many segments from its end a live list is joined, as RFC 8216 has it.
	fromEnd = 3
	// retryPause is the wait after a failure, and the longest between two readings of a list that has nothing new.
	retryPause = 500 * time.Millisecond
	// A segment is left out after so many tries. One of a finished list does not expire, so a server that is failing has more.
	tries, finishedTries = 4, 60
	// Two encoders know that they share a clock if they are under clockDigests segments apart.
	clockDigests = 8
)

// Segment is one file of a list.
type Segment struct {
	Number  int64 // its media sequence number
	Period  int64 // its discontinuity sequence number; timestamps are comparable only within one
	Length  time.Duration
	Into    time.Duration // a film, at its start
	Longest time.Duration // that any in its list may be
	Header  []byte        // what EXT-X-MAP names, if anything
	Data    []byte
	Break   bool          // it does not follow on from the last: there is a discontinuity, some were lost, or the list was replaced
	Live    bool          // the list had not ended
	Events  []timed.Event // its date ranges

	// These are only for a list that has been live.
	Made  time.Time     // the latest at which it can have been finished
	Burst time.Duration // how much the list last grew by at once
	Clock string        // digests of it and of those that it follows on from, with commas between
}

// Follower reads a list of segments. It keeps its place through any failure, so it never returns one twice.
type Follower struct {
	Client  Client
	Address *url.URL      // may be changed between calls
	Live    bool          // a list that has ended before it is first read is not a film
	From    time.Duration // a film is begun a segment before this
	Warn    func(error)   // if set, is told of what is left out, and of the first of a run of failures to read the list
	// Moved, if set, is asked for the list's new address whenever its server refuses it. It returns nil if it knows of none.
	Moved func(context.Context) *url.URL

	list    list
	next    int64
	last    entry // the one before the next, unless none has been had
	broken  bool
	failing bool
	small   map[sealed][]byte // the latest headers and keys
	told    map[dateRange]bool
	starts  map[string]rangeStart // by their IDs
	had     history
	joined  int64         // the number at which this list was taken up
	wasLive bool          // then, or since
	read    time.Time     // when it was last read
	grew    time.Time     // when it last had something new,
	burst   time.Duration // and how much
	clock   []string
	vigil   vigil
	away    time.Duration // the longest between two readings, since the last [Follower.Resume]
	skipped bool          // by that
	doubt   doubt
}

// Next waits for the next segment. It fails only with the context, or with [io.EOF] if the list has ended and all of it has been had.
// It may be called after either, and goes on if the list has grown or been replaced.
func (f *Follower) Next(ctx context.Context) (Segment, error) {
	for tried := 0; ; {
		var err error
		if f.next >= f.list.end() || tried > 0 {
			if err = f.reload(ctx); err != nil && !f.failing && ctx.Err() == nil {
				f.warn(fmt.Errorf("the playlist cannot be read: %w", err))
			}
			f.failing = err != nil
		}
		if f.next < f.list.end() {
			e := f.list.entries[f.next-f.list.first]
			s := Segment{Number: f.next, Period: e.period, Length: e.length, Longest: max(e.length, f.list.target), Live: !f.list.ended, Break: f.broken || f.last != entry{} && e.period != f.last.period}
			if err = f.fill(ctx, &s, e); err == nil {
				f.next, f.last, f.broken, s.Events = f.next+1, e, false, f.events(e)
				f.date(&s)
				return s, nil
			}
			status, answered := errors.AsType[StatusError](err)
			gone := answered && (status == http.StatusNotFound || status == http.StatusGone) || f.Address.Scheme == "file"
			if f.failing && f.Address.Scheme != "file" { // the whole server is away, and is waited for
				tried = 0
			} else if f.list.foreseen && tried == 1 && !f.hasLater(ctx) { // its packager is late, or has stopped
				tried = -1
			}
			if tried++; ctx.Err() == nil && (e.gap || tried >= tries && (s.Live || gone) || tried >= finishedTries) {
				f.warn(fmt.Errorf("segment %d is left out: %w", f.next, err))
				f.next, f.last, f.broken, tried = f.next+1, e, true, 0
				continue
			}
		} else if err == nil && f.list.ended {
			return Segment{}, io.EOF
		}
		select {
		case <-time.After(f.pause()):
		case <-ctx.Done():
			return Segment{}, ctx.Err()
		}
	}
}

// date gives a segment that has just been fetched its time and, if it is live, its clock.
func (f *Follower) date(s *Segment) {
	if !f.wasLive {
		s.Into = f.list.length() - f.list.from(s.Number)
		return
	} else if s.Break {
		f.clock = nil
	}
	f.clock = append(f.clock[max(len(f.clock)+1-clockDigests, 0):], fmt.Sprintf("%.6x", sha256.Sum256(s.Data)))
	s.Made, s.Burst, s.Clock = f.grew.Add(-f.list.from(f.next)), f.burst, strings.Join(f.clock, ",")
}

// hasLater reports whether some segment after the next has been made.
func (f *Follower) hasLater(ctx context.Context) bool {
	for back := int64(1); f.list.end()-back > f.next; back *= 2 {
		if _, _, err := f.Client.fetch(ctx, f.list.entries[int64(len(f.list.entries))-back].data.piece); err == nil {
			return true
		}
	}
	return false
}

func (f *Follower) pause() time.Duration { return min(retryPause, max(f.list.target/4, retryPause/5)) }

func (f *Follower) warn(err error) {
	if f.Warn != nil {
		f.Warn(err)
	}
}

func (f *Follower) fill(ctx context.Context, s *Segment, e entry) (err error) {
	if e.gap {
		return errors.New("the playlist marks it as a gap")
	}
	if s.Break { // a packager that has started again may use the same names
		f.small = nil
	}
	if e.header.address != "" {
		if s.Header, err = f.remembered(ctx, e.header); err != nil {
			return err
		}
	}
	if s.Data, _, err = f.Client.fetch(ctx, e.data.piece); err == nil {
		f.had.add(e.label(f.next), s.Data)
		s.Data, err = f.unseal(ctx, e.data, s.Data)
	}
	return err
}

func (f *Follower) remembered(ctx context.Context, s sealed) (data []byte, err error) {
	const most = 4
	if data = f.small[s]; data == nil {
		if data, _, err = f.Client.fetch(ctx, s.piece); err == nil {
			data, err = f.unseal(ctx, s, data)
		}
		if err != nil {
			return nil, err
		}
		if f.small == nil || len(f.small) >= most {
			f.small = map[sealed][]byte{}
		}
		f.small[s] = data
	}
	return data, nil
}

func (f *Follower) unseal(ctx context.Context, s sealed, data []byte) ([]byte, error) {
	if s.key == "" {
		return data, nil
	}
	key, err := f.remembered(ctx, sealed{piece: piece{address: s.key}})
	if err != nil {
		return nil, fmt.Errorf("its key: %w", err)
	}
	iv, given := new(big.Int).SetString(s.iv, 0)
	if !given {
		iv = big.NewInt(f.next)
	}
	if block, err := aes.NewCipher(key); err == nil && len(data) > 0 && len(data)%aes.BlockSize == 0 && iv.BitLen() <= 8*aes.BlockSize {
		cipher.NewCBCDecrypter(block, iv.FillBytes(make([]byte, aes.BlockSize))).CryptBlocks(data, data)
		if padding := int(data[len(data)-1]); padding <= aes.BlockSize {
			return data[:len(data)-padding], nil
		}
	}
	return nil, errors.New("its key does not decrypt it")
}
