package dev

import (
	"encoding/json"
	"fmt"
	"os"

	"harborline.example/tidewater/internal/devnet"
)

const clusterFile = "cluster.json"

// A cluster is what cluster.json says about a running network.
type cluster struct {
	Token   string       `json:"token"`
	Console string       `json:"console"`
	S3      s3Keys       `json:"s3"`
	Boxes   []devnet.Box `json:"boxes"`
	// Control is where `dev cut` and `dev heal` reach the running `dev`.
	Control string `json:"control"`
}

type s3Keys struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region"`
}

func describe(network *devnet.Net, control string) cluster {
	keys := network.Keys()
	boxes := network.Boxes()
	return cluster{
		Token:   keys.Token,
		Console: control,
		S3:      s3Keys{AccessKey: keys.AccessKey, SecretKey: keys.SecretKey, Region: keys.Region},
		Boxes:   boxes,
		Control: control,
	}
}

// writeJSON replaces a file atomically. Only its owner may read it, as it may hold a token.
func writeJSON(file string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(file+".new", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(file+".new", file)
}

func readJSON(file string, v any) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("reading %s: %w", file, err)
	}
	return nil
}
