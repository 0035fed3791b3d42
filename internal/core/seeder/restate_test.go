package seeder_test

import (
	"testing"
	"time"
)

func TestASeederKeepsToEachUploadThatItIsGiven(t *testing.T) {
	s := newFixture(t, 6)
	s.crowd(40)
	s.run(10 * time.Second)
	for _, upload := range []float64{s.upload / 3, 2 * s.upload} {
		s.SetUpload(upload)
		s.Wipe()
		s.run(5 * time.Second)
		sent := 0
		for _, f := range s.Sent {
			sent += f.Len()
		}
		if part := float64(sent) / 5 / upload; part < 0.75 || part > 1 {
			t.Errorf("it sent %.2f of %v", part, upload)
		}
	}
}

func TestALineThatHasFallenShortRecoversThoughTheUploadKeepsChanging(t *testing.T) {
	s := flooded(t, 20)
	if s.SetUpload(2 * s.upload); s.Stats().Upload > s.upload/2 {
		t.Error("a new upload made it forget the flood")
	}
	for i := range 24 {
		s.SetUpload(s.upload / float64(2-i%2))
		s.testify(500*time.Millisecond, all(0))
	}
	if s.Stats().Upload != s.upload {
		t.Errorf("12 s later it keeps to %.2f of its upload", s.Stats().Upload/s.upload)
	}
}
