package transfer

import (
	"slices"
	"strings"
	"testing"
)

func TestAListOfOwnersIsReadAsSavedOrRefused(t *testing.T) {
	for text, want := range map[string][]string{
		"ana\n\"\"\n\"bo b\"\nzoë":                     {"ana", "bo b", "zoë"},
		"\uFEFFana\r\n \r\n\uFEFFauth0|7\r\n":          {"ana", "auth0|7"},
		"\xff\xfea\x00\r\x00\n\x00\xeb\x00":            {"a", "ë"},
		"\"#ops\"\nbo#7\nuser1\nida\n--x\nhttps://a/b": {"#ops", "bo#7", "user1", "ida", "--x", "https://a/b"},
		"o'neil\n-7\n1.05\n\"'bo'\"":                   {"o'neil", "-7", "1.05", "'bo'"},
		"\xfe\xff\x00a\x00\n":                          {"a"},
		`"Lee, ""Al"" "` + "\n" + `"CORP\tom"`:         {`Lee, "Al" `, `CORP\tom`},
	} {
		if got, err := ReadOwners(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q and %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"zo\xeb": "not UTF-8", "b\x00o\x00": "byte order mark", "bo\rcy": "carriage return",
		"bo\u2003": "white space", "\u200bbo": "white space", "bo\u00a0": "white space",
		"bo,7": "columns", "bo;7": "columns", "bo\t7": "columns", `["bo"]`: "JSON", `"bo",7`: "column", `"bo`: "quotes",
		"owner": "title", `"user_id"`: "title", "Customer ID": "title", "userId": "title", "E-Mail": "title", "id": "title", "names": "title",
		"# DSAR 7": "comment", "#bo": "comment", "// bo": "comment", "-- bo": "comment", "-------": "comment", "(3 rows)": "comment",
		"bo # asked twice": "comment", "bo // DSAR 7": "comment",
		"'bo'": "marks", "“bo”": "marks", "`bo`": "marks", "```csv": "marks", "- bo": "marks", "2. bo": "marks", "| bo |": "marks", "123.0": "marks", "1.23457e+17": "rounded",
		"bo    7": "plain", "bo 2027-01-01": "plain", "bo\uFEFFcy": "plain", "bo|DSAR-7": "plain", "<bo@x.org>": "plain", "owner=bo": "plain", "'007": "plain",
		"bo.": "plain", "mailto:bo@x.org": "plain", "bo%40x.org": "plain", "bo\uFE0F": "plain", "bo\u00a07": "plain", `"bo""cy"`: "quotes",
		`{"owner":"bo","key":"k"}`: "JSON", `{"owner":""}`: "owner",
		"1.23457E+17": "rounded", "\x1b[32mbo": "control", strings.Repeat("b", 5000): "limit", strings.Repeat("b", 1<<17): "too long",
	} {
		got, err := ReadOwners(strings.NewReader("ana\n" + text + "\ndi\n"))
		if got != nil || err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q gives %q and %v", text, got, err)
		}
	}
}

func TestAFirstLineThatIsUnlikeTheRestMayBeATitle(t *testing.T) {
	for text, refused := range map[string]bool{
		"client_id\nana": true, "patientNumber\n7": true, `"Person ID"` + "\n\"bo\"": true, "login\nana\nbo": true,
		"Kunde\n1001\n1002": true, "to be erased\na@x.org\nb@x.org": true, "?column?\nacme:ana\nacme:bo": true, "顧客\nu1\nu2": true,
		"u1\nKunde\nu2": false, "ana\nbo\nu7": false, "david\nastrid": false, "ana_id\nbo_id": false, "ana": false,
	} {
		got, err := ReadOwners(strings.NewReader("\n" + text))
		if refused != (err != nil) || refused && (got != nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), "title")) {
			t.Errorf("%q gives %q and %v", text, got, err)
		}
	}
}

func TestTwoNamesOnOneLineAreNoticed(t *testing.T) {
	for text, refused := range map[string]bool{
		"u-1\nu-22u-333": true, "user7\nuser12user9": true, "a@x.org\nb@x.orgc@y.org": true, "1001\n10021003\n1004": true, "acme:al\nacme:boacme:cy": true,
		"u-1\n\"u-22u-333\"": false, "1\n2\n10": false, "anna\nberthold\ncleo": false, "acme:al\nacme:eu:bo": false,
	} {
		_, err := ReadOwners(strings.NewReader(text))
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "two names") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestAListThatWasWrittenIsReadBack(t *testing.T) {
	for _, owners := range [][]string{{"ana", "bo"}, {"Kunde", "1", "2"}, {"user"}, {"a\nb", " c", `"d"`, "e,f", "\x1b", `{"owner":"g"}`, "\uFEFFh", "\uFFFD"}} {
		for _, asJSON := range []bool{false, true} {
			list := ListOfOwners(owners, asJSON)
			got, err := ReadOwners(strings.NewReader(list))
			if err != nil || !slices.Equal(got, owners) || strings.Contains(list, "\x1b") {
				t.Errorf("%q gives %q and %v", list, got, err)
			}
		}
	}
}
