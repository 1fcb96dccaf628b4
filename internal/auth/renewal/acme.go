package renewal

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"
)

const (
	// requestTime bounds one request to the authority, and maxAnswerBytes its answer.
	requestTime    = 30 * time.Second
	maxAnswerBytes = 1 << 20
	// longestRetryAfter is the longest period of any known rate limit.
	longestRetryAfter = 7 * 24 * time.Hour
)

// A Request is for one certificate.
type Request struct {
	Order           Order
	AccountKey, Key crypto.Signer
	// Publish returns once DNS has these records, in place of any earlier ones.
	Publish func(context.Context, []Challenge) error
	// Spend must succeed before the authority is asked to issue.
	Spend func(context.Context) error
	// Now is the date by which the authority's own certificate is tested.
	Now func() time.Time
}

// An Error says what a failed Request has cost.
type Error struct {
	Err error
	// IsMiss says that no order was placed, and IsRefusal that the authority refused to issue.
	IsMiss, IsRefusal bool
	// RetryAfter is zero unless the authority named a time.
	RetryAfter time.Duration
}

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// ByACME gets a certificate's chain, in PEM. It agrees to the authority's terms.
func ByACME(ctx context.Context, r Request) ([]byte, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig = &tls.Config{Time: r.Now}
	if r.Order.Roots != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(r.Order.Roots))
	}
	s := &session{Request: r, transport: transport}
	client := acmez.Client{
		Client:           &acme.Client{Directory: r.Order.Directory, HTTPClient: &http.Client{Transport: s, Timeout: requestTime}, UserAgent: "tidewater", PollInterval: time.Second},
		ChallengeSolvers: map[string]acmez.Solver{acme.ChallengeTypeDNS01: s},
	}
	// An authority that knows the key answers with its account.
	account, err := client.NewAccount(ctx, acme.Account{Contact: []string{"mailto:" + r.Order.Email}, TermsOfServiceAgreed: true, PrivateKey: r.AccountKey})
	if err != nil {
		return nil, &Error{Err: explain("sign in", err), IsMiss: true, RetryAfter: s.retryAfter}
	}
	chain, err := s.order(ctx, &client, account)
	if err != nil {
		problem, isProblem := errors.AsType[acme.Problem](err)
		// Only a refusal of the request itself shows that nothing was issued. The certificate's download can be refused too.
		isRefusal := isProblem && problem.Status < http.StatusInternalServerError && strings.HasPrefix(err.Error(), "finalizing")
		return nil, &Error{Err: explain("order", err), IsRefusal: isRefusal, RetryAfter: s.retryAfter}
	}
	return chain, nil
}

// explain gives the authority's own words, if it had any, since only so many are kept.
func explain(step string, err error) error {
	problem, isProblem := errors.AsType[acme.Problem](err)
	if !isProblem {
		return fmt.Errorf("%s: %w", step, err)
	}
	if authorization, isChallenge := problem.Resource.(acme.Authorization); isChallenge {
		step = "prove control of " + authorization.IdentifierValue()
	}
	return fmt.Errorf("%s: %s: %s", step, strings.TrimPrefix(problem.Type, acme.ProblemTypeNamespace), problem.Detail)
}

// A session is what the library calls back during one Request, always on its caller's goroutine.
type session struct {
	Request
	transport   http.RoundTripper
	csr         *x509.CertificateRequest
	challenges  []Challenge
	isPublished bool
	retryAfter  time.Duration
}

func (s *session) order(ctx context.Context, client *acmez.Client, account acme.Account) (chainPEM []byte, err error) {
	s.csr, err = acmez.NewCSR(s.Key, s.Order.Names)
	if err != nil {
		return nil, err
	}
	order, err := acmez.OrderParametersFromCSR(account, s.csr)
	if err != nil {
		return nil, err
	}
	order.CSR = s
	chains, err := client.ObtainCertificate(ctx, order)
	if err != nil {
		return nil, err
	}
	if len(chains) == 0 {
		return nil, errors.New("the authority sent no certificate")
	}
	return chains[0].ChainPEM, nil
}

// Present only notes a challenge. The library presents all of an order's before it waits for any.
func (s *session) Present(_ context.Context, c acme.Challenge) error {
	if s.isPublished || len(s.challenges) == maxNames { // as when it orders again, which would be a try that nobody has counted
		return errors.New("the authority has more challenges than one order needs")
	}
	s.challenges = append(s.challenges, Challenge{Host: strings.ToLower(c.DNS01TXTRecordName()), Text: c.DNS01KeyAuthorization()})
	return nil
}

func (s *session) Wait(ctx context.Context, _ acme.Challenge) error {
	if s.isPublished {
		return nil
	}
	s.isPublished = true
	return s.Publish(ctx, s.challenges)
}

// CleanUp has nothing to do, since the records end with their try.
func (*session) CleanUp(context.Context, acme.Challenge) error { return nil }

// CSR is called just before the authority is asked to issue.
func (s *session) CSR(ctx context.Context, _ []acme.Identifier) (*x509.CertificateRequest, error) {
	return s.csr, s.Spend(ctx)
}

// RoundTrip notes a refusal's Retry-After, which the library drops, and bounds each answer.
func (s *session) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable {
		s.retryAfter = min(retryAfter(response.Header.Get("Retry-After")), longestRetryAfter)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{Reader: io.LimitReader(response.Body, maxAnswerBytes), Closer: response.Body}
	return response, nil
}

func retryAfter(header string) time.Duration {
	if at, err := http.ParseTime(header); err == nil {
		return time.Until(at)
	}
	seconds, _ := strconv.ParseInt(header, 10, 32) // zero if there is none
	return time.Duration(seconds) * time.Second
}
