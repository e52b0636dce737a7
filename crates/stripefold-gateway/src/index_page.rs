//! The HTML index of a directory. It has no script.

use percent_encoding::percent_encode;

use crate::http::PATH_ESCAPES;
use crate::listing::{Item, Page};
use crate::object_key::decode_key;
use crate::record::to_system_time;

/// A follow link starts this far before the end of the file.
const FOLLOWED_TAIL_LENGTH: u64 = 1 << 20;
const STYLE: &str = ":root{color-scheme:light dark}body{font-family:system-ui,sans-serif;margin:2em}\
    h1{font-size:1.3em}table{border-collapse:collapse}td,th{padding:.2em 1.5em .2em 0;text-align:left}\
    td:first-child{white-space:pre-wrap;overflow-wrap:anywhere}tr>:nth-child(2){text-align:right}";

/// Shows control characters and bytes that are not UTF-8 as escapes.
fn escape_html(bytes: &[u8]) -> String {
    let mut html = String::new();
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '&' | '<' | '>' | '"' | '\'' => html += &format!("&#{};", u32::from(character)),
                _ if character.is_control() => html.extend(character.escape_default()),
                _ => html.push(character),
            }
        }
        html += &chunk.invalid().escape_ascii().to_string();
    }
    html
}

/// Returns the relative URL and the HTML link. The URL cannot start with a scheme.
fn format_link(key: &str) -> (String, String) {
    let name = decode_key(key);
    let url = format!("./{}", percent_encode(&name, PATH_ESCAPES));
    let link = format!("<a href=\"{url}\">{}</a>", escape_html(&name));
    (url, link)
}

fn format_row(item: &Item) -> String {
    match item {
        Item::Prefix(key) => format!("<tr><td>{}<td><td><td>\n", format_link(key).1),
        Item::File { key, inode, .. } => {
            let ((url, link), size) = (format_link(key), inode.size);
            let mtime = humantime::format_rfc3339_seconds(to_system_time(inode.mtime));
            format!(
                "<tr><td>{link}<td>{size}<td>{mtime}<td><a href=\"{url}?follow={FOLLOWED_TAIL_LENGTH}\">follow</a>\n"
            )
        }
    }
}

/// `path` has no leading `/`.
pub fn format_index(path: &[u8], page: &Page) -> String {
    let title = format!("/{}", escape_html(path));
    let parent_row =
        if path.is_empty() { "" } else { "<tr><td><a href=\"../\">../</a><td><td><td>\n" };
    let rows: String = page.items.iter().map(format_row).collect();
    let next_link = page.next_marker.as_ref().map_or_else(String::new, |marker| {
        format!(
            "<p><a rel=\"next\" href=\"?after={}\">Next page</a>\n",
            percent_encode(marker.as_bytes(), PATH_ESCAPES)
        )
    });
    format!(
        "<!DOCTYPE html>\n<html lang=\"en\">\n<meta name=\"viewport\" content=\"width=device-width\">\n\
         <title>{title}</title>\n<style>{STYLE}</style>\n<h1>{title}</h1>\n<table>\n\
         <tr><th>Name<th>Bytes<th>Modified<th>\n{parent_row}{rows}</table>\n{next_link}"
    )
}
