//go:build browser

package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/programs/web"
)

const (
	insideVariable = "LAYERMESH_E2E_INSIDE"
	apartVariable  = "LAYERMESH_E2E_APART"
	serverIP       = "192.0.2.1"
	// Chromium offers no address unless it has a default route, even one to nowhere.
	// It also abandons what it is loading when an address appears, as an IPv6 one
	// would a second or two from now.
	makeNetwork = `ip link set lo up && ip link add lan type veth peer name nowhere && ip addr add ` + serverIP + `/24 dev lan &&
		ip link set lan addrgenmode none && ip link set nowhere addrgenmode none &&
		ip link set nowhere up && ip link set lan up && ip route add default dev lan && exec "$@"`
)

var (
	layermesh = must(filepath.Abs("../../../../bin/layermesh"))

	chromium context.Context
	// site is a plain web server with the exported page, as a CDN would be.
	site, siteFolder string
	corePath, _      = web.Core()
)

func TestMain(m *testing.M) {
	if os.Getenv(insideVariable) == "" {
		// The namespace of processes sees to it that none outlives the tests.
		cmd := exec.Command("unshare", append([]string{"--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
			"sh", "-c", makeNetwork, "sh"}, os.Args...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideVariable+"=1"), os.Stdout, os.Stderr
		err := cmd.Run()
		if _, ran := errors.AsType[*exec.ExitError](err); err != nil && !ran {
			log.Fatal(err)
		}
		os.Exit(cmd.ProcessState.ExitCode())
	}
	os.Unsetenv(insideVariable) // so that a test which runs itself again has namespaces of its own
	if err := run(m); err != nil {
		log.Fatal(err, "; `make test-browser` installs and builds what these tests need")
	}
}

func run(m *testing.M) error {
	dir, err := os.MkdirTemp("", "layermesh-page-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if out, err := exec.Command(layermesh, "player", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer server.Close()
	site, siteFolder = server.URL, dir

	var stop func()
	chromium, stop = newChromium()
	defer stop()
	if err := chromedp.Do(chromium); err != nil {
		return err
	}
	// A test spends most of its time waiting for segments, so a small machine can run two on each core. The command line may say otherwise.
	cores := runtime.GOMAXPROCS(0)
	must(0, flag.Set("test.parallel", fmt.Sprint(min(2*cores, 16))))
	m.Run()
	return nil
}

// apart runs the calling test again, beside the others but in namespaces of its own, and reports whether it has done so.
// A test that adds a network needs that, since Chromium abandons what it is loading when an address appears.
func apart(t *testing.T) bool {
	if os.Getenv(apartVariable) != "" {
		return false
	}
	t.Parallel()
	cmd := exec.Command(must(os.Executable()), "-test.v", "-test.run=^"+t.Name()+"$", "-firefox="+*firefox)
	cmd.Env = append(os.Environ(), apartVariable+"=1")
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
		t.Errorf("it did not pass: %v", err)
	}
	return true
}

func newChromium(options ...chromedp.ExecAllocatorOption) (browser context.Context, stop func()) {
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(options, chromedp.Headless, chromedp.NoSandbox, chromedp.DisableGPU,
		chromedp.NoFirstRun, chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-dev-shm-usage", true),
		// No name resolves, so that the browser cannot even try to call home.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE "+serverIP+", EXCLUDE *.local"))...)
	browser, _ = chromedp.NewContext(allocator)
	return browser, stop
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
