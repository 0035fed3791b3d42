package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"layermesh/internal/video/media/mediatest"
)

func buildProgram(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "layermesh")
	if out, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// waitingEncoder starts the real program, and returns it with the folder in /proc of an ffmpeg that decodes.
func waitingEncoder(t *testing.T, input ...string) (encoder *exec.Cmd, ffmpeg string) {
	encoder = exec.CommandContext(t.Context(), buildProgram(t), append([]string{"encode", "--preview", t.TempDir(), "--size", "256x144", "--token", "A-SECRET-TOKEN"}, input...)...)
	encoder.Env = append(os.Environ(), "LAYERMESH_INGEST_TOKEN=ANOTHER-SECRET")
	if err := encoder.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { encoder.Wait() })
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", encoder.Process.Pid))
		for _, thread := range threads {
			for _, child := range strings.Fields(contents(thread)) {
				if ffmpeg = "/proc/" + child; strings.Contains(contents(ffmpeg+"/cmdline"), "-analyzeduration") {
					return encoder, ffmpeg
				}
			}
		}
	}
	t.Fatal("the encoder never opened its feed")
	return nil, ""
}

func contents(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func TestOtherUsersCannotReadTheEncodersSecrets(t *testing.T) {
	t.Parallel()
	address := mediatest.FreeAddress(t, "srt") + "?passphrase=A-LONG-SECRET"
	go mediatest.Send(t.Context(), address)
	encoder, ffmpeg := waitingEncoder(t, "--listen", address)
	for _, file := range []string{fmt.Sprintf("/proc/%d/cmdline", encoder.Process.Pid), ffmpeg + "/cmdline", ffmpeg + "/environ"} {
		if secret := regexp.MustCompile(`(A|A-LONG|ANOTHER)-SECRET`).FindString(contents(file)); secret != "" {
			t.Errorf("%s shows %s", file, secret)
		}
	}
}

func TestAnAddressWithoutSlashesIsHiddenToo(t *testing.T) {
	args := []string{"encode", "srt:0.0.0.0:9000?passphrase=A-LONG-SECRET"}
	if shown := args[1][:publicLen(args, 1)]; strings.Contains(shown, "SECRET") {
		t.Errorf("ps shows %s", shown)
	}
}

func TestAnOptionsValueIsHiddenHoweverItIsNamed(t *testing.T) {
	for _, name := range []string{"-headers:v", "-cookies:a:0", "-passphrase:", "-user_agent", "-referer"} {
		if publicLen([]string{"encode", "--", name, "SECRET"}, 3) > 0 {
			t.Errorf("ps shows the value of %s", name)
		}
	}
}

func TestAKilledEncoderLeavesNoFFmpeg(t *testing.T) {
	t.Parallel()
	encoder, ffmpeg := waitingEncoder(t, "test")
	encoder.Process.Kill()
	for until := time.Now().Add(20 * time.Second); contents(ffmpeg+"/cmdline") != ""; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			exec.Command("kill", "-9", filepath.Base(ffmpeg)).Run()
			t.Fatal("its ffmpeg is still running")
		}
	}
}

func TestTheEncoderWillNotListenToEveryone(t *testing.T) {
	for address, remedy := range map[string]string{"srt://0.0.0.0:0": "LAYERMESH_FEED_PASSPHRASE", "rtmp://0.0.0.0:0/live": "--allow-any-sender"} {
		if status, said := runFor(t, 10*time.Second, "encode", "--listen", address, "--token", "x", "--origin", "http://127.0.0.1:1"); status == 0 || !strings.Contains(said, remedy) {
			t.Errorf("%s: exit %d and %q", address, status, said)
		}
	}
}

func TestTheComposeExampleKeepsTheKeyFromTheEncoder(t *testing.T) {
	service := regexp.MustCompile(`(?m)^  encode:\n(    .*\n)+`).FindString(contents("../../packaging/compose.yaml"))
	if service == "" || strings.Contains(service, "- origin:") {
		t.Errorf("the encoder's service is:\n%s", service)
	}
}

// A folder is opened only to be synced, and that can be seen without tracing the program.
func TestKeygenSyncsTheKeysFolder(t *testing.T) {
	dir := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watcher)
	if _, err := unix.InotifyAddWatch(watcher, dir, unix.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	if status, said := runFor(t, time.Minute, "keygen", filepath.Join(dir, "origin.key")); status != 0 {
		t.Fatal(said)
	}
	for buffer := make([]byte, 4096); ; {
		n, err := unix.Read(watcher, buffer)
		if err != nil {
			t.Fatal("a power cut could still take the key's name away")
		}
		for events := buffer[:n]; len(events) > 0; events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
			if binary.NativeEndian.Uint32(events[4:])&unix.IN_ISDIR != 0 {
				return
			}
		}
	}
}

// ffmpeg's own standard input is another, so the encoder must read it, by whatever name.
func TestTheStandardInputMayBeTheFeed(t *testing.T) {
	t.Parallel()
	program, link := buildProgram(t), filepath.Join(t.TempDir(), "link")
	os.Symlink("/dev/stdin", link)
	film := mediatest.FFmpeg(t, nil, "-i", twoSeconds(t), "-c", "copy", "-f", "mpegts", "-")
	for _, input := range []string{"-", "pipe:0", "/dev/stdin", link} {
		for _, piped := range []bool{true, false} {
			dir := t.TempDir()
			encoder := exec.CommandContext(t.Context(), program, "encode", input, "--preview", dir, "--size", "256x144", "--layers-kbps", "200", "--ffmpeg", string(mediatest.Program()))
			if piped {
				encoder.Stdin = bytes.NewReader(film)
			}
			if said, err := encoder.CombinedOutput(); (err == nil) != piped || !piped && !bytes.Contains(said, []byte("nothing is piped")) {
				t.Fatalf("%s: %v: %s", input, err, said)
			} else if piped {
				wantTwoSeconds(t, []byte(contents(filepath.Join(dir, "1.mp4"))))
			}
		}
	}
}

func TestTheValueOfARarerOptionIsHiddenToo(t *testing.T) {
	if publicLen([]string{"encode", "--allow-any-sender", "rtmp://example.org/live", "--", "-rtmp_conn", "S:SECRET"}, 5) > 0 {
		t.Error("ps shows the value of -rtmp_conn")
	}
}
