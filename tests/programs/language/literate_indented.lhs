Notes in Latin-1: café
  \begin{code}
main = putStrLn "ok"
\end{code}
