# Bug 277: `Parameters.getEnum` did not match names

**Found by** a model that read the SDK. The name of a constant was refused if its enum overrides `toString()`. Of the constants `mW` and `MW`, the value `MW` selected `mW`.

**Cause.** It returned the first constant whose `toString()` equals the value in any letter case. Its documentation promised the name.

**Fix.** It prefers the exact name, then the name in any letter case. `toString()` comes last, so that stored networks still load.

**Cost.** A value that is the name of one constant and the text of another now selects the former.

**Test.** `ParametersTest.matchesTheNameOfAConstantBeforeItsText`.
