g=sh(PROGRAM,"governor","new","first.pem")
Path("founding").write_text(r.cli("charter","propose","found","--quorum",1,"--directory","registry/directory","--governor","first="+g)+"\n")
sh(PROGRAM,"governor","sign","founding","--key","first.pem","--yes")
for k_ in (r,c,n,s): k_.cli("join","founding","--yes")
