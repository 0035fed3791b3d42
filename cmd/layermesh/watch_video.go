package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"layermesh/internal/programs/watch"
	"layermesh/internal/video/output"
)

// videoFlags say where watch puts the video.
type videoFlags struct {
	Output string `short:"o" placeholder:"FILE" help:"Write the video as MP4, to a new file. To play it: -o - | ffplay -threads 2 -"`
	// HLS lets mpv or VLC play what this viewer fetches. It is off because it opens a port that gives away the video, paid for or not. Turn
	// it on for a player that cannot read a pipe. No gain was measured. See journal/bugs/watch-hls.md.
	HLS string `name:"hls" placeholder:"ADDR" help:"Serve the video to mpv or VLC at an address such as 127.0.0.1:8090."`

	// HLSPage lets a web player such as hls.js read that address. It is off because any page that was open could otherwise take the video.
	// Turn it on for a page of your own. No gain was measured. See journal/bugs/watch-hls.md.
	HLSPage []string `name:"hls-page" placeholder:"SITE" help:"Let web pages from these sites, such as http://localhost:3000, read that address."`
}

// watch runs a viewer with the outputs that the flags ask for.
func (f videoFlags) watch(ctx context.Context, cfg watch.Config, stdout io.Writer) error {
	if f.HLS != "" {
		cfg.Video.HLS = output.NewHLS(f.HLSPage...)
		playlist, stop, err := cfg.Video.HLS.Listen(f.HLS)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --hls", err)
		}
		defer stop()
		fmt.Fprintf(os.Stderr, "Open %s in your player.\n", playlist)
	}

	if f.Output == "" {
		return watch.Run(ctx, cfg)
	}
	if f.Output != "-" {
		file, err := output.Create(f.Output)
		if err != nil {
			return fmt.Errorf("%w; choose another file with --output", err)
		}
		defer func() { file.Close() }() // whichever it is by then
		stdout = file
	}
	// Closing the player is the usual way to stop, and neighbours deserve a goodbye.
	signal.Ignore(syscall.SIGPIPE)
	cfg.Video.Pipe = output.NewPipe(stdout)
	cfg.Video.Pipe.Turned = func(name string) {
		go fmt.Fprintf(os.Stderr, "The audio has changed its format, so the recording goes on in %s.\n", name) // a terminal may be stopped
	}
	if err := watch.Run(ctx, cfg); !errors.Is(err, syscall.EPIPE) {
		return err
	}
	return nil
}
