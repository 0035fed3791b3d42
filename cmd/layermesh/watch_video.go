package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"layermesh/internal/programs/watch"
	"layermesh/internal/video/media"
	"layermesh/internal/video/output"
)

// lastWrite is how long, at the end, a player has to take what is waiting for it.
const lastWrite = 2 * time.Second

// headerTimeout drops a client of --hls that never speaks. Its answers have no
// limit, since they wait for the first picture, and that may wait in the queue.
const headerTimeout = 10 * time.Second

// videoFlags say where watch puts the video.
type videoFlags struct {
	Output string `short:"o" placeholder:"FILE" help:"Write the video as MP4. To play it: -o - | ffplay -"`
	HLS    string `name:"hls" placeholder:"ADDR" help:"Serve the video to mpv or VLC at an address such as 127.0.0.1:8090."`
}

// watch runs a viewer with the outputs that the flags ask for.
func (f videoFlags) watch(ctx context.Context, cfg watch.Config, stdout io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sinks []func(media.Fragment)

	if f.HLS != "" {
		listener, err := net.Listen("tcp", f.HLS)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --hls", err)
		}
		hls := output.NewHLS()
		server := &http.Server{Handler: hls, ReadHeaderTimeout: headerTimeout}
		go server.Serve(listener)
		defer server.Close()
		sinks = append(sinks, hls.Add)
		fmt.Fprintf(os.Stderr, "Open http://%s%s in your player.\n", listener.Addr(), output.PlaylistPath)
	}

	written := make(chan error, 1)
	if f.Output == "" {
		written <- nil
	} else {
		if f.Output != "-" {
			file, err := os.Create(f.Output)
			if err != nil {
				return fmt.Errorf("%w; choose another file with --output", err)
			}
			defer file.Close()
			stdout = file
		}
		// Closing the player is the usual way to stop, and neighbours deserve a goodbye.
		signal.Ignore(syscall.SIGPIPE)
		pipe := output.NewPipe()
		sinks = append(sinks, pipe.Add)
		go func() {
			written <- pipe.Run(ctx, stdout)
			stop()
		}()
	}

	if sinks != nil {
		cfg.Outputs = append(cfg.Outputs, watch.Video(sinks...))
	}
	err := watch.Run(ctx, cfg)
	stop()
	select {
	case writeErr := <-written:
		if err == nil && !errors.Is(writeErr, syscall.EPIPE) {
			err = writeErr
		}
	case <-time.After(lastWrite):
	}
	return err
}
