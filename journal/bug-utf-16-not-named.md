# Files in UTF-16 were refused without naming the encoding

PowerShell's `>` saves UTF-16. TOML, JSON Lines and receipts named that. A genesis, a governance document, a gateway's token, a TLS certificate, a timeline,
the standard input of `tx` and a gateway's request body gave errors such as `invalid value \xff`.

**Fix.** `configfile.ReadText` reads a text file for all of them, and the three streams call the same `jsonl.CheckEncoding`. Nothing is converted.

**Test.** `TestEveryReaderOfTextNamesUTF16` fails for those seven without the fix.
