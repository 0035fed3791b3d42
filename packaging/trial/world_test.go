//go:build chart

package trial

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sigs.k8s.io/yaml"
)

// start runs a script until the test ends, or until stop is called. Its output is the log of a name.
func start(t *testing.T, name, script string) (stop func()) {
	cmd := exec.Command("sh", "-ec", script)
	log := logFile(name)
	defer log.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = work, log, log, &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	stop = func() {
		if cmd.ProcessState == nil {
			syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
			cmd.Wait()
		}
	}
	t.Cleanup(stop)
	return stop
}

const (
	outside = "exec ip netns exec world "
	pattern = "ffmpeg -v error -re -f lavfi -i testsrc2=s=320x180:r=25 -f lavfi -i sine -c:v libx264 -preset ultrafast -g 50 -c:a aac "
)

// startWorld runs a certificate authority that everyone trusts, a STUN server, and a broadcaster's own stream.
func startWorld(t *testing.T) {
	sh(t, `cd %s; openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=world -addext subjectAltName=DNS:world.example.org -keyout pebble.key -out pebble.crt
		echo '{"pebble": {"listenAddress": ":14000", "managementListenAddress": ":15000", "certificate": "pebble.crt", "privateKey": "pebble.key", "httpPort": 80, "tlsPort": 443}}' >pebble.json
		mkdir hls`, work)
	start(t, "pebble", "export PEBBLE_VA_NOSLEEP=1 PEBBLE_WFE_NONCEREJECT=0; "+outside+"pebble -config pebble.json")
	start(t, "stun", outside+"turnserver -n --stun-only --no-cli --no-tls --no-dtls --log-file=stdout --pidfile stun.pid")
	start(t, "packager", "exec "+pattern+"-b:v 500k -hls_time 2 -hls_flags delete_segments+temp_file -hls_segment_type fmp4 -master_pl_name master.m3u8 hls/video.m3u8")
	files := http.FileServer(http.Dir(filepath.Join(work, "hls")))
	server := &http.Server{Addr: ":8000", Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filepath.Ext(r.URL.Path) == ".m4s" {
			w.Header().Set("ETag", `"`+r.URL.Path+`"`) // each is written once
		}
		files.ServeHTTP(w, r)
	})}
	go server.ListenAndServe()
	t.Cleanup(func() { server.Close() })

	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	await(t, "the authority has a root, and the packager a playlist", func() bool {
		answer, err := client.Get("https://" + worldIP + ":15000/roots/0")
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		root, _ := io.ReadAll(answer.Body)
		own, _ := os.ReadFile(filepath.Join(work, "pebble.crt"))
		must(t, os.WriteFile("/etc/ssl/certs/ca-certificates.crt", append(root, own...), 0o644))
		_, err = os.Stat(filepath.Join(work, "hls/master.m3u8"))
		return err == nil
	})
}

// startPrometheus runs it with the settings and the rules as they are shipped.
func startPrometheus(t *testing.T, token string) {
	sh(t, "cp -r ../monitoring %s", work)
	must(t, os.WriteFile(filepath.Join(work, "monitoring/metrics.token"), []byte(token), 0o600))
	start(t, "prometheus", "exec prometheus --config.file monitoring/prometheus.yml --storage.tsdb.path monitoring/data --web.listen-address 127.0.0.1:9090")
}

// finds reports whether a query has any result now.
func finds(t *testing.T, query string) bool {
	answer, err := http.PostForm("http://127.0.0.1:9090/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	var body struct {
		Error string
		Data  struct{ Result []any }
	}
	if json.NewDecoder(answer.Body).Decode(&body); body.Error != "" {
		t.Fatal(query, ": ", body.Error)
	}
	return len(body.Data.Result) > 0
}

// panelQueries returns the dashboard's, as Grafana would send them with every channel chosen.
func panelQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../monitoring/dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$channel", ".*", "$__rate_interval", "20s").Replace(target.Expr))
		}
	}
	return queries
}

func alertNames(t *testing.T) (names []string) {
	var file struct {
		Groups []struct{ Rules []struct{ Alert string } }
	}
	text, err := os.ReadFile("../monitoring/alerts.yml")
	must(t, err)
	must(t, yaml.Unmarshal(text, &file))
	for _, rule := range file.Groups[0].Rules {
		names = append(names, rule.Alert)
	}
	return names
}
