package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestTheAutoscalersDivideByTheCoresOfTheExamplesReplica(t *testing.T) {
	find := func(file, pattern string) string {
		if found := regexp.MustCompile(pattern).FindSubmatch(must(os.ReadFile(filepath.Join("../../deploy/kubernetes", file)))); found != nil {
			return string(found[1])
		}
		return "nothing in " + file
	}
	cores := find("model-example.yaml", `- --cores=(\S+)`)
	if keda, hpa := find("keda.yaml", `threshold: "(.*)"`), find("hpa-example.yaml", `averageValue: "(.*)"`); keda != cores || hpa != cores {
		t.Errorf("a replica's cores are %s, and the recipes divide by %s and %s", cores, keda, hpa)
	}
}
