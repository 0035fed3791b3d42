package swarm

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A host on this machine is given the share of a host among many.
const (
	viewersPerHost = 400
	coresPerHost   = 4
)

// LocalHosts returns how many hosts, besides the origin, suit an audience on one machine.
func LocalHosts(viewers int) int {
	return max(2, min((viewers+viewersPerHost-1)/viewersPerHost, runtime.NumCPU()))
}

// hostSettings is what a host on this machine is told in place of flags.
type hostSettings struct {
	Hosts  []string
	Secret string
}

// Supervise runs a swarm on this machine: the given number of hosts, and an
// origin. Those include any that members have to themselves. The command for each rank must call [Attach], then [Run].
//
// A host that is killed from outside is lost, and an origin is started again.
// Any that ends with an error ends the run.
func Supervise(ctx context.Context, hosts int, command func(ctx context.Context, rank int) *exec.Cmd, stdout io.Writer) error {
	group, running := errgroup.WithContext(ctx)
	brief := hostSettings{Hosts: make([]string, hosts+1), Secret: rand.Text()}
	out := &sharedWriter{w: stdout}
	var listening sync.WaitGroup
	listening.Add(len(brief.Hosts))
	for rank := range brief.Hosts {
		var once sync.Once
		introduce := func(address string) hostSettings {
			once.Do(func() {
				brief.Hosts[rank] = address
				listening.Done()
			})
			listening.Wait()
			return brief
		}
		group.Go(func() error {
			defer introduce("")
			for {
				killed, err := runHost(command(running, rank), introduce, out)
				if !killed || running.Err() != nil {
					return err
				}
				if rank < hosts {
					fmt.Fprintf(out, "host %d was killed, and is lost\n", rank)
					return nil
				}
				fmt.Fprintln(out, "the origin was killed, and is restarting")
			}
		})
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

// runHost runs one process. It says where it listens, and is told where the
// others do, so that no port has to be guessed.
func runHost(cmd *exec.Cmd, introduce func(address string) hostSettings, stdout io.Writer) (killed bool, err error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", min(coresPerHost, runtime.GOMAXPROCS(0)))}, cmd.Environ()...)
	in, badIn := cmd.StdinPipe()
	pipe, badOut := cmd.StdoutPipe()
	if err := errors.Join(badIn, badOut); err != nil {
		return false, err
	}
	if err := cmd.Start(); err != nil {
		return false, err
	}
	// If any of this fails, the process has ended, and Wait says why.
	out := bufio.NewReader(pipe)
	if address, err := out.ReadString('\n'); err == nil {
		_ = json.NewEncoder(in).Encode(introduce(strings.TrimSpace(address)))
		_, _ = io.Copy(stdout, out)
	}
	if err = cmd.Wait(); err != nil && stderr.Len() > 0 {
		return false, errors.New(strings.TrimPrefix(stderr.String(), "layermesh: "))
	}
	return err != nil, err
}

// Attach completes the configuration of a host that [Supervise] started. The
// context ends if the supervisor does, however it ends.
func Attach(ctx context.Context, cfg *Config, stdin io.Reader, stdout io.Writer) (context.Context, net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintln(stdout, listener.Addr())
	var brief hostSettings
	if err := json.NewDecoder(stdin).Decode(&brief); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("no word from the process that started this host: %w", err), listener.Close())
	}
	// A restarted origin has a new port. Only it needs to know: it dials the rest.
	cfg.Hosts, cfg.Secret = brief.Hosts, brief.Secret
	cfg.Hosts[cfg.Rank] = listener.Addr().String()

	ctx, orphaned := context.WithCancelCause(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, stdin)
		orphaned(os.ErrProcessDone)
	}()
	return ctx, listener, nil
}

// sharedWriter lets several processes print to one place.
type sharedWriter struct {
	mu sync.Mutex
	w  io.Writer
}

func (s *sharedWriter) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.w.Write(p)
}
