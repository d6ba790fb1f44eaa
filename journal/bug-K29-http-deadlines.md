# K29: the HTTP servers' deadlines had no test

Listed by an independent review (a model). `TestServerClosesAStalledConnection` runs in virtual time, and checks when the server closes a
connection without a request, with an incomplete header or body, with an unread response, and when idle. With the deadlines removed, the
first three cases failed and the fourth ended the test with a deadlock. No code changed.

`TestServerClosesAStalledConnection` later failed once, and again within 3,000 repetitions: it returned while the server's shutdown waited for a timer.
It now waits for the shutdown, and passed 3,000 repetitions. Its assertions are unchanged.
