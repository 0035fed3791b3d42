package rig

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// A Member is an origin with a file of settings, set up as the guide to groups says.
type Member struct {
	Host
	Settings, Data       string // its file and its folder
	Listen, Admin, Mates string // its addresses: for viewers, for the operator, and for other members if it has any
}

// Configure writes its settings, with some more lines.
func (m Member) Configure(members []string, more ...string) {
	lines := []string{fmt.Sprintf("data = %q\nlisten = %q\nadmin = %q", m.Data, m.Listen, m.Admin)}
	if len(members) > 0 {
		lines = append(lines, fmt.Sprintf("member = %q\nmembers = ['%s']", m.Mates, strings.Join(members, "', '")))
	}
	m.Must(os.WriteFile(m.Settings, []byte(strings.Join(append(lines, more...), "\n")+"\n"), 0o600))
}

// Operate prepares one of the operator's commands, such as group or match.
func (m Member) Operate(command string, args ...string) *exec.Cmd {
	return m.Command(slices.Concat([]string{m.Program, command, "-c", m.Settings}, args)...)
}

// Found makes it the first of a new group, and returns the group's secrets.
func (m Member) Found(flags ...string) (secrets []byte) {
	m.Output(m.Operate("group", append([]string{"new"}, flags...)...))
	return m.Secrets()
}

func (m Member) Secrets() []byte { return m.Output(m.Operate("group", "export")) }

// Blank gives it a new folder, with only the group's secrets in it.
func (m Member) Blank(secrets []byte) {
	m.Must(os.RemoveAll(m.Data))
	cmd := m.Operate("group", "import")
	cmd.Stdin = bytes.NewReader(secrets)
	m.Output(cmd)
}

// Serve starts its origin.
func (m Member) Serve(job Job) *Process { return m.Run(job, "origin", "-c", m.Settings) }

// Port returns its admin port, with the token that its folder has now.
func (m Member) Port(client *http.Client) Admin {
	return Admin{client, "http://" + m.Admin, Token(m.Data)}
}

// A Group is members that are set up together.
type Group []Member

// SetUp gives each its settings and the secrets of a new group, which it returns.
func (g Group) SetUp(settings ...string) (secrets []byte) {
	var members []string
	for _, m := range g {
		members = append(members, m.Mates)
	}
	for i, m := range g {
		if m.Configure(members, settings...); i == 0 {
			secrets = m.Found()
		} else {
			m.Blank(secrets)
		}
	}
	return secrets
}

// Admins returns their admin ports, as an encoder is given them.
func (g Group) Admins() string {
	var admins []string
	for _, m := range g {
		admins = append(admins, "http://"+m.Admin)
	}
	return strings.Join(admins, ",")
}
