# K29: the HTTP servers' deadlines had no test

Listed by an independent review (a model). `TestServerClosesAStalledConnection` runs in virtual time, and checks when the server closes a
connection without a request, with an incomplete header or body, with an unread response, and when idle. With the deadlines removed, the
first three cases failed and the fourth ended the test with a deadlock. No code changed.
