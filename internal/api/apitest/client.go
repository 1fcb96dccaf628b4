package apitest

import "harborline.example/tidewater/internal/api"

// A Client notes whether its request was vouched for.
type Client struct {
	api.Client
	Vouched bool
}

// Vouch implements api.Client.
func (c *Client) Vouch() { c.Vouched = true }
