// Layermesh carries layered live video from one origin to a large audience,
// whose members pass it on to each other.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/doctor"
	"layermesh/internal/programs/version"
)

// Exit statuses.
const (
	exitFailed   = 1
	exitBadUsage = 2
)

// echoWait is longer than a program takes to send two signals, and shorter than a person does.
const echoWait = 100 * time.Millisecond

// commands is the command line. Each command has a file of its own, with its
// flags and a method Run. That may take a context.Context, which is cancelled by
// Ctrl-C or SIGTERM, and an io.Writer, which is the standard output.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Demo    demoCmd    `cmd:"" group:"Broadcasting and watching:" help:"Broadcast a clip to a small emulated audience that you can join, until Ctrl-C."`
	Plan    planCmd    `cmd:"" group:"Broadcasting and watching:" help:"Say beforehand what quality an audience will get, which servers it needs, and what it saves. Takes under a minute."`
	Origin  originCmd  `cmd:"" group:"Broadcasting and watching:" help:"Broadcast: take segments from an encoder, sign them and seed the mesh. Prints the stream link."`
	Match   matchCmd   `cmd:"" group:"Broadcasting and watching:" help:"Schedule, start and end matches, all under the one link."`
	Rollout rolloutCmd `cmd:"" group:"Broadcasting and watching:" help:"Turn the mesh on for a share of viewers, or off for all, for a stream that is shared as it is."`
	Group   groupCmd   `cmd:"" group:"Broadcasting and watching:" help:"Set up a group of origins, and change the servers of a running broadcast."`
	Encode  encodeCmd  `cmd:"" group:"Broadcasting and watching:" help:"Turn a feed into layers of H.264, with ffmpeg, and hand them to an origin. Or share your own HLS or DASH as it is."`
	Watch   watchCmd   `cmd:"" group:"Broadcasting and watching:" help:"Play a stream, and pass it on to other viewers."`
	Export  exportCmd  `cmd:"" group:"Broadcasting and watching:" help:"Write a match, or a part of one, from the origin's archive to an MP4 file."`
	Summary summaryCmd `cmd:"" group:"Broadcasting and watching:" help:"Say how a match went, or is going: its audience, their pictures, and who carried the video."`
	Tracker trackerCmd `cmd:"" group:"Broadcasting and watching:" help:"Introduce viewers to each other, apart from the origin. Name it in the origin's trackers."`
	Relay   relayCmd   `cmd:"" group:"Broadcasting and watching:" help:"Give a server's upload to the mesh, to viewers who cannot use WebRTC, and to televisions."`
	Doctor  doctorCmd  `cmd:"" group:"Broadcasting and watching:" help:"Check a set-up before match day, and say what to do about each failure."`
	Player  playerCmd  `cmd:"" group:"Broadcasting and watching:" help:"Write out the player page, to host on any web server or CDN."`
	Keygen  keygenCmd  `cmd:"" group:"Broadcasting and watching:" help:"Make a broadcaster's signing key."`
	Ticket  ticketCmd  `cmd:"" group:"Broadcasting and watching:" help:"Sign or check a ticket, for a broadcast that is not open to all."`

	Sim     simCmd     `cmd:"" group:"The lab:" help:"Run a scenario in virtual time, and score it."`
	Swarm   swarmCmd   `cmd:"" group:"The lab:" help:"Run a scenario on real sockets, on one machine or many, and score it."`
	Score   scoreCmd   `cmd:"" group:"The lab:" help:"Score the record of a run, and hold it to targets."`
	Report  reportCmd  `cmd:"" group:"The lab:" help:"Turn the record of a run into a web page, or compare several."`
	Explore exploreCmd `cmd:"" group:"The lab:" help:"Simulate random audiences and faults, looking for a broken promise."`
}

func main() {
	args := arguments()
	if len(args) > 0 && args[0] == "watch" {
		runtime.GOMAXPROCS(1) // a viewer needs a few hundredths of a core, and waking others would add a quarter to that
	}
	log.SetOutput(serverLog)
	status := run(untilSignalled(echoWait), args, os.Stdout, serverLog)
	serverLog.flush()
	os.Exit(status)
}

// untilSignalled returns a context that the first signal ends, to ask for a tidy end. A second one kills, unless it
// comes so soon that it is the first again: timeout(1) signals its command, and then the whole group.
func untilSignalled(soon time.Duration) context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(soon, stop) })
	return ctx
}

// run carries out a command line and returns its exit status.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	textfile.MendEnvironment("LAYERMESH_")
	parser := kong.Must(&commands{},
		kong.Name("layermesh"),
		kong.Description("A peer-to-peer mesh for layered live video."),
		kong.Vars{"version": "layermesh " + version.String(), "origin": ingest.DefaultURL, "receipts": ingest.ReceiptsDir(), "acme": httpd.LetsEncrypt, "topics": strings.Join(doctor.Topics, ",")},
		kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
	)
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "help" || args[0] == "version" { // as other programs have taught people to ask
		args = append(args[1:], "--"+args[0])
	}
	command, err := parser.Parse(args)
	if err != nil {
		fmt.Fprintf(stderr, "layermesh: %s (see --help)\n", oneLine(err))
		return exitBadUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintf(stderr, "layermesh: %s\n", oneLine(err))
		return exitFailed
	}
	return 0
}

// oneLine flattens errors that were joined, which would take a line each.
func oneLine(err error) string {
	return strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; ")
}
