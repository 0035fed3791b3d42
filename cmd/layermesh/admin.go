package main

import (
	"os"

	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// originFlags say which origin a command is for, and which of its channels.
type originFlags struct {
	Config  string  `short:"c" placeholder:"FILE" help:"The origin's settings (default: /etc/layermesh/origin.toml, if it is there)."`
	Data    *string `placeholder:"DIR" help:"Its data folder (default: as in the settings)."`
	Origin  string  `placeholder:"URL" help:"Its admin address (default: as in the settings)."`
	Channel string  `placeholder:"NAME" help:"Which of its channels, if it has several."`
}

// whole returns the settings of the origin itself.
func (f *originFlags) whole() (settings.Config, error) {
	if _, err := os.Stat(packagedConfig); err == nil && f.Config == "" && f.Data == nil {
		f.Config = packagedConfig
	}
	cfg, err := settings.Load(f.Config, os.Environ())
	override(&cfg.Data, f.Data)
	if f.Config == "" {
		cfg = folder.Guess(cfg)
	}
	return cfg, err
}

// settings returns those of the channel.
func (f *originFlags) settings() (settings.Config, error) {
	cfg, err := f.whole()
	if err != nil {
		return cfg, err
	}
	return folder.Pick(cfg, f.Config != "", f.Channel)
}

func (f *originFlags) client() (*control.Client, error) {
	cfg, err := f.settings()
	if err != nil {
		return nil, err
	}
	return control.NewClient(cfg, f.Origin)
}
