# The prompt was stuck after a curly quote

Script: `functions/prompt-is-stuck-after-a-curly-quote.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** No later statement ran.

**Cause.** Each error of the lexer was taken for an open comment.

**Fix.** A stray character is refused by name, and Ctrl-C drops what has been typed.

**Test.** `ExpressionsTest`. Only the script tries Ctrl-C.

**What failed on the way.** Nothing.

**Cost.** None.
