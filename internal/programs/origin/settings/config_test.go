package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func load(t *testing.T, file string, environ ...string) (Config, error) {
	path := filepath.Join(t.TempDir(), "origin.toml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := Load(path, environ)
	if err == nil {
		err = c.Validate()
	}
	return c, err
}

func TestSampleShowsEverySettingWithItsDefault(t *testing.T) {
	var c Config
	if err := c.decode([]byte(Sample)); err != nil {
		t.Fatal(err)
	}
	if got, want := fmt.Sprintf("%+v", c), fmt.Sprintf("%+v", Default()); got != want {
		t.Errorf("the sample says\n%s\nbut the defaults are\n%s", got, want)
	}
	for field := range reflect.TypeFor[Config]().Fields() {
		if key := field.Tag.Get("toml"); field.IsExported() && !strings.Contains(Sample, "\n"+key+" = ") && !strings.Contains(Sample, "\n# [["+key+"]]") {
			t.Errorf("the sample lacks %s", key)
		}
	}
}

func TestEnvironmentOverridesTheFile(t *testing.T) {
	c, err := load(t, "name = 'semi'\ndelay_ms = 5000\nlayers_kbps = [1, 2, 3]\ntrackers = ['http://a']", "HOME=/",
		envPrefix+"NAME=2027", envPrefix+"LAYERS_KBPS=300, 600", envPrefix+"UPLOAD_MBPS=12", envPrefix+"TRACKERS=",
		envPrefix+"SYNTHETIC=true", envPrefix+"LOG_LEVEL=debug", envPrefix+`DATA=C:\live`,
		envPrefix+"ICE=stun:a:1,turn:u:p@b:2", envPrefix+"PUBLIC_IPS=192.0.2.1")
	got := fmt.Sprintln(c.Name, c.DelayMs, c.LayersKbps, c.UploadMbps, c.Trackers, c.Synthetic, c.LogLevel, c.Data, c.ICE, c.PublicIPs, err)
	if want := `2027 5000 [300 600] 12 [] true DEBUG C:\live [stun:a:1 turn:u:p@b:2] [192.0.2.1] <nil>` + "\n"; got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

func TestAHostIsAllThatAPublicOriginNeeds(t *testing.T) {
	for file, want := range map[string]string{
		"":                                     ":8080 :8080 ",
		"host = 'a.example'":                   ":443 :443 https://a.example",
		"host = 'a.example'\nlisten = ':8443'": ":8443 :8443 https://a.example",
	} {
		if c := mustLoad(load(t, file)).Resolved(); c.Listen+" "+c.UDP+" "+c.URL != want {
			t.Errorf("%q: got %+v, want %s", file, c, want)
		}
	}
}

func TestBadSettingIsNamedInOneLine(t *testing.T) {
	for _, c := range []struct{ file, variable, want string }{
		{file: "uplod_mbps = 3", want: `no setting "uplod_mbps"`},
		{file: "\ndelay_ms = '8s'", want: `line 2: "delay_ms = '8s'"`},
		{file: "ice = ['example.org']", want: "ice"},
		{file: "delay_ms = 10", want: "delay_ms"},
		{file: "name = '../up'", want: "name"},
		{file: "upload_mbps = nan", want: "upload_mbps"},
		{file: "own_tracker = false", want: "trackers"},
		{file: "tls_cert = 'a.pem'", want: "tls_key"},
		{file: "members = ['a:1', 'b:1']", want: "member is empty"},
		{file: "members = ['a:1', 'b:1']\nmember = 'A:1'", want: "not one of members"},
		{file: "members = ['a:1', 'a:1']\nmember = 'a:1'", want: "twice"},
		{file: "members = ['a:1', 'b']\nmember = 'a:1'", want: "host and port"},
		{file: "member = '0.0.0.0:8084'", want: "host and port"},
		{file: "host = 'https://a.example'", want: "host"},
		{file: "host = 'a.example'\ntls_cert = 'a.pem'\ntls_key = 'a.key'", want: "both"},
		{variable: envPrefix + "DELAY=1", want: envPrefix + "DELAY"},
		{variable: envPrefix + "DELAY_MS=soon", want: `"soon" is not a valid delay_ms`},
		{variable: envPrefix + "LOG_LEVEL=loud", want: "log_level"},
	} {
		if _, err := load(t, c.file, c.variable); err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(Sample, "layers_kbps", "1,2")
	f.Fuzz(func(_ *testing.T, file, key, value string) {
		c := Default()
		c.decode([]byte(file))
		c.set(key, value)
		c.Validate()
	})
}

func mustLoad(c Config, err error) Config {
	if err != nil {
		panic(err)
	}
	return c
}
