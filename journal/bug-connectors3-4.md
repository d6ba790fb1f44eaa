# connectors3-4: `--receipt` replaced a link

Found by an independent test (a model). A link without a target, or to a redirected standard output, became a regular file, with status 0.

**Cause.** `EvalSymlinks` fails for both, and the link itself was then replaced.

**Fix.** Links are followed one at a time. A descriptor is written at its offset. A file that cannot be replaced, such as a mount point, is written in place; no test covers that fallback.

**Test.** `TestReceiptIsWrittenThroughALinkWithoutATarget` and `TestReceiptKeepsTheOtherOutputOfADescriptor` failed before the fix.

**Cost.** The write in place is not atomic.
