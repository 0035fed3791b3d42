package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/programs/origin/folder"
)

// The first segment fixes the ladder for good, so an encoder that is left from the last broadcast must not be heard.
func TestTheGuidesWayToNameABroadcastLetsNoOldEncoderFeedIt(t *testing.T) {
	guide, _ := os.ReadFile("../../docs/operators/operating.md")
	steps := regexp.MustCompile("```sh\n([^`]*)sudo -u layermesh layermesh origin --config \\S+ (--new .*)").FindStringSubmatch(string(guide))
	if steps == nil {
		t.Fatal("the guide has no such command")
	}
	if !regexp.MustCompile(`systemctl stop .*layermesh-encode`).MatchString(steps[1]) {
		t.Error("the guide leaves the encoder running")
	}
	// An origin that opens the address which encoders know cannot start.
	ingest, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ingest.Close()
	config, data := filepath.Join(t.TempDir(), "origin.toml"), t.TempDir()
	keepFile(t, config, fmt.Appendf(nil, "data = %q\nadmin = %q\n", data, ingest.Addr()))
	_, said := runFor(t, time.Second, append([]string{"origin", "--config", config}, strings.Fields(steps[2])...)...)
	if _, err := folder.ReadLink(data); err != nil {
		t.Errorf("it made no link: %s", said)
	}
}

// An alert on a figure's value cannot fire once the figure has gone, as all do if the origin dies or has another token.
func TestTheGuidesAlertsOutliveTheOrigin(t *testing.T) {
	guide, _ := os.ReadFile("../../docs/operators/operating.md")
	alerts, _ := os.ReadFile("../../packaging/monitoring/alerts.yml")
	failures, _ := os.ReadFile("../../docs/operators/failures.md")
	guide = slices.Concat(guide, alerts, failures)
	for _, pattern := range []string{`alert: \w+\s+expr: absent\(layermesh_status\)`, `Back up the key,\s.*admin\.token`, `data folder with only .*admin\.token`} {
		if !regexp.MustCompile(pattern).Match(guide) {
			t.Errorf("the guide has nothing like %s", pattern)
		}
	}
}

// Each unit keeps its service to one folder, so the advice to use another disk must say where to put it.
func TestTheGuideNamesTheFoldersThatTheServicesCanWrite(t *testing.T) {
	guide, _ := os.ReadFile("../../docs/operators/operating.md")
	for _, service := range []string{"origin", "encode"} {
		unit, _ := os.ReadFile("../../packaging/systemd/layermesh-" + service + ".service")
		folder := "/var/lib/"
		if strings.Contains(string(unit), "DynamicUser=yes") {
			folder += "private/"
		}
		folder += string(regexp.MustCompile(`StateDirectory=(.*)`).FindSubmatch(unit)[1])
		if !regexp.MustCompile("can write only .*`" + folder + "`").Match(guide) {
			t.Errorf("the guide does not say that the service can write only %s", folder)
		}
	}
	// A copy that is left under a mount would sign again if the mount were missing.
	if !regexp.MustCompile(`\*\*move\*\* everything[^#]*RequiresMountsFor=/var/lib/layermesh`).Match(guide) {
		t.Error("the guide lets a folder be left behind")
	}
}
