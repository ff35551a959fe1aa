package ebb

import "log/slog"

// SetLogger replaces the logger of a client from ebbtest.
func (c *Client) SetLogger(log *slog.Logger) { c.core.SetLogger(log) }
