# shellcheck shell=bash
# Finds the JDK and installs system packages. The launcher sources this file, with $root set.

readonly JAVA_RELEASE=25

say() { printf 'driftwood: %s\n' "$*" >&2; }
die() { say "$*"; exit 1; }

# Installs Debian packages, or says in one line what to install.
install_packages() {
  local as_root=()
  [ "$(id -u)" -eq 0 ] || as_root=(sudo -n)
  if ! command -v apt-get >/dev/null || ! "${as_root[@]}" true 2>/dev/null; then
    die "install these packages (Debian's names), then try again: sudo apt-get update && sudo apt-get install $*"
  fi
  say "installing $*"
  local apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600)
  "${apt[@]}" update >&2 || say "could not refresh the package lists; trying with the old ones"
  "${apt[@]}" install -y --no-install-recommends "$@" >/dev/null || die "could not install: $*"
}

present() {
  case $1 in
    /*) compgen -G "$1" >/dev/null ;;
    *) PATH=$PATH:/usr/sbin:/sbin command -v "$1" >/dev/null ;;
  esac
}

# need PURPOSE...: makes sure of everything that packages.txt lists for those purposes.
need() {
  local purpose probe package unless missing=()
  while read -r purpose probe package unless; do
    [[ -z $unless ]] || ! grep -qsxF "VERSION_CODENAME=$unless" /etc/os-release || continue
    if [[ -n $purpose && " $* " == *" $purpose "* ]] && ! present "$probe"; then missing+=("$package"); fi
  done <"${root:?}/scripts/packages.txt"
  [ ${#missing[@]} -eq 0 ] || install_packages "${missing[@]}"
}

# Debian 12 has promtool only with a Prometheus server, which installing would start, so it is unpacked instead.
need_promtool() {
  local tools=$root/build/tools
  [ ! -x "$tools/promtool" ] || return 0
  mkdir -p "$tools"
  if present promtool; then ln -sf "$(command -v promtool)" "$tools/promtool"; return; fi
  (cd "$tools" && { download_promtool 2>/dev/null || { apt-get -qq update && download_promtool; }; }) ||
    die "install promtool (Debian's package is promtool or prometheus), then try again"
  dpkg-deb --fsys-tarfile "$tools"/prom*.deb | tar -x -C "$tools" --strip-components=3 ./usr/bin/promtool
  rm "$tools"/prom*.deb
}

download_promtool() {
  local download=(apt-get -qq -o APT::Sandbox::User=root download)
  "${download[@]}" promtool 2>/dev/null || "${download[@]}" prometheus
}

# Debian 12's Go is too old for WASI. Without micromamba, its one test is skipped.
need_go() {
  if [ ! -x "$root/build/tools/go/bin/go" ] && present micromamba; then
    micromamba create --quiet --yes --prefix "$root/build/tools/go" --channel conda-forge go-nocgo >&2
  fi
}

# Debian has no MinIO. Without micromamba, the test of moving in from one is skipped.
need_minio() {
  if [ ! -x "$root/build/tools/minio/bin/minio" ] && present micromamba; then
    micromamba create --quiet --yes --prefix "$root/build/tools/minio" --channel conda-forge minio-server >&2
  fi
}

# need_npm_packages FOLDER NAME: installs what that folder's package.json lists into build/NAME.
need_npm_packages() {
  local source=$root/$1 installed=$root/build/$2
  ! cmp -s "$source/package-lock.json" "$installed/node_modules/installed-lock.json" || return 0
  mkdir -p "$installed" && cp "$source"/package{,-lock}.json "$installed"
  (cd "$installed" && npm ci --silent --ignore-scripts --no-audit --no-fund) ||
    die "npm could not install the packages of $1 in $installed"
  cp "$source/package-lock.json" "$installed/node_modules/installed-lock.json"
}

find_jdk() {
  local on_path home
  on_path=$(readlink -f "$(command -v javac)" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* /opt/*jdk* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [ -x "$home/bin/javac" ] && grep -qs "^JAVA_VERSION=\"${JAVA_RELEASE}[.\"]" "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}

need_jdk() {
  find_jdk && return
  local package=openjdk-$JAVA_RELEASE-jdk-headless
  if apt-cache show "$package" >/dev/null 2>&1; then install_packages "$package"; fi
  find_jdk || die "install JDK $JAVA_RELEASE ($package, or Temurin), or set JAVA_HOME to it"
}
