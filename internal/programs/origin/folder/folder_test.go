package folder

import (
	"fmt"
	"sync"
	"testing"
)

// The origin saves the token for metrics while its channel is saving the link.
func TestNotesThatAreSavedTogetherKeepTheirOwnText(t *testing.T) {
	f := Peek(t.TempDir())
	var writers sync.WaitGroup
	for _, name := range []string{MetricsTokenFile, LinkFile, CurrentFile, PlannedFile} {
		writers.Go(func() {
			for i := range 25 {
				line := fmt.Sprint(name, i)
				err := f.Note(name, line)
				if got, _ := f.Read(name); err != nil || string(got) != line+"\n" {
					t.Errorf("%s holds %q, want %q: %v", name, got, line, err)
					return
				}
			}
		})
	}
	writers.Wait()
}
