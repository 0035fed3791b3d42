package main

import (
	"os"

	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
)

// originFlags say which origin a command is for.
type originFlags struct {
	Config string  `short:"c" placeholder:"FILE" help:"The origin's settings (default: /etc/layermesh/origin.toml, if it is there)."`
	Data   *string `placeholder:"DIR" help:"Its data folder (default: as in the settings)."`
	Origin string  `placeholder:"URL" help:"Its admin address (default: as in the settings)."`
}

func (f *originFlags) settings() (settings.Config, error) {
	if _, err := os.Stat(packagedConfig); err == nil && f.Config == "" && f.Data == nil {
		f.Config = packagedConfig
	}
	cfg, err := settings.Load(f.Config, os.Environ())
	override(&cfg.Data, f.Data)
	return cfg, err
}

func (f *originFlags) client() (*control.Client, error) {
	cfg, err := f.settings()
	if err != nil {
		return nil, err
	}
	return control.NewClient(cfg, f.Origin)
}
