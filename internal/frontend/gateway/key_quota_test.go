package gateway

import (
	"net/http"
	"testing"
	"time"
)

func TestCallWhoseKeyHadNoRoomExecutesLater(t *testing.T) {
	f := newFixture(t, time.Minute)
	deposit := func(expectedStatus int, key string) {
		body := `{"method":"deposit","args":{"deposit":"` + key + `","party":"p","amount":1}}`
		f.callAPI(expectedStatus, "POST", claimsPath+"/transactions", body, "Idempotency-Key", key)
	}
	deposit(http.StatusOK, "first")
	f.SetStateQuota("claims", 100)
	deposit(http.StatusInsufficientStorage, "second")
	f.SetStateQuota("claims", 0)
	deposit(http.StatusOK, "second")
}
