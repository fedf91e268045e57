# F621: the holder of a Version 2 URL could remove its version ID

Version 2 joins the signed parameters with `&`, and escapes nothing. `response-content-disposition=a&versionId=V` therefore had the same signature as the one parameter
`response-content-disposition=a%26versionId%3DV`, which reads the current version instead of V.

A value that contains `&` and the name of a signed parameter is now refused. Refusing every `&` would have broken file names such as `R&D.pdf`. Version 2 had not been released.
